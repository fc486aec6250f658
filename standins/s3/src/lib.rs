//! A stand-in for S3, with faults that can be set while it runs.
