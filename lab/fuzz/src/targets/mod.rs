//! What is fuzzed.

mod bundle;
mod checksummed;
mod cluster;
mod frame;
mod log;
mod rpc;
mod segment;
mod tree;

use crate::Target;

macro_rules! targets {
    ($($name:literal: $run:path, $rounds:literal x $inputs:literal, $limit_mib:literal MiB;)*) => {
        &[$(Target {
            name: $name,
            rounds: $rounds,
            round_inputs: $inputs,
            limit_bytes: $limit_mib << 20,
            run: |round| Box::pin($run(round)),
        }),*]
    };
}

/// Every target. Those named `-checksummed` recompute checksums, to reach the parsers behind them.
pub static TARGETS: &[Target] = targets! {
    "segment": segment::run, 1000 x 2000, 1 MiB;
    "tree-object": tree::objects, 3000 x 500, 16 MiB;
    "tree-cache": tree::cache, 1000 x 500, 16 MiB;
    "tree-checksummed": tree::checksummed, 6000 x 500, 64 MiB;
    "tree-update": tree::manifest_update, 2000 x 500, 64 MiB;
    "log-request": log::requests, 4000 x 500, 20 MiB;
    "log-answer": log::answers, 2000 x 500, 40 MiB;
    "log-file": log::files, 2000 x 500, 2 MiB;
    "log-file-checksummed": log::checksummed_files, 2000 x 500, 2 MiB;
    "cluster": cluster::run, 2500 x 20, 2 MiB;
    "cluster-checksummed": cluster::checksummed, 15000 x 20, 48 MiB;
    "bundle": bundle::run, 1000 x 200, 2 MiB;
    "bundle-checksummed": bundle::checksummed, 2000 x 200, 16 MiB;
    "request": rpc::requests, 5000 x 400, 64 MiB;
    "packed-read": rpc::packed_reads, 5000 x 400, 64 MiB;
    "socket": rpc::grpc_socket, 500 x 200, 64 MiB;
    "frame": frame::run, 1000 x 1000, 16 MiB;
    "frame-socket": rpc::frame_socket, 500 x 200, 64 MiB;
};
