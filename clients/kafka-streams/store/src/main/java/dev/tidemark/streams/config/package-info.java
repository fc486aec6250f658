/** A job's settings, as the packages below the public classes see them. */
package dev.tidemark.streams.config;
