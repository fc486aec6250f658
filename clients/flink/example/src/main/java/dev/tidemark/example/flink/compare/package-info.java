/** What the jobs share whose results and speeds are compared between backends. */
package dev.tidemark.example.flink.compare;
