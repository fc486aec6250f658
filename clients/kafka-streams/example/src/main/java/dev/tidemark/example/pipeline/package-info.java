/** An ordinary fraud pipeline with most kinds of operator, and its input. */
package dev.tidemark.example.pipeline;
