//! Starts, stops and watches a cluster of real processes on one machine.
