package dev.tidemark.flink.rows;

/** A record's key as it was when it was selected. The job may change the key's object later. */
public record SerializedKey(int keyGroup, byte[] bytes) {}
