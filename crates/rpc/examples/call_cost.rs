//! CPU for each small call, caller and server together: unary gRPC against the batched stream,
//! on gRPC and on frames.
//!
//! `cargo run --profile optimized -p tidemark-rpc --example call_cost`

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, join_all, ready};
use tidemark_env::Env;
use tidemark_protocol::Refusal;
use tidemark_protocol::wire::tidemark_client::TidemarkClient;
use tidemark_protocol::wire::{self, reply, request};
use tidemark_rpc::{Frames, Grpc, Lane, Peers, Service, Session, serve};

const ROUNDS: usize = 20_000;

struct Nothing;

impl Service for Nothing {
    fn session(&self) -> Arc<dyn Session> {
        Arc::new(Self)
    }
}

impl Session for Nothing {
    fn answer(
        self: Arc<Self>,
        _: request::Body,
    ) -> BoxFuture<'static, Result<reply::Body, Refusal>> {
        ready(Ok(reply::Body::Done(wire::Done {}))).boxed()
    }
}

async fn cost_us<F: Future>(env: &Env, at_once: usize, call: impl Fn() -> F) -> f64 {
    let cpu_us =
        || env.metrics().iter().find(|(name, _)| *name == "cpu_us").map_or(0, |(_, us)| *us);
    let before = cpu_us();
    for _ in 0..ROUNDS {
        join_all((0..at_once).map(|_| call())).await;
    }
    (cpu_us() - before) as f64 / (ROUNDS * at_once) as f64
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let (env, listener) = (Env::system(), tokio::net::TcpListener::bind("127.0.0.1:0").await?);
    let address = listener.local_addr()?.to_string();
    env.detach(serve(env.clone(), Arc::new(Nothing), listener).map(drop));
    let unary = TidemarkClient::connect(format!("http://{address}")).await?;
    let grpc = Peers::new(env.clone(), Arc::new(Grpc::default()));
    let frames = Peers::new(env.clone(), Arc::new(Frames::default()));
    let body = || request::Body::Status(wire::Status {});
    for at_once in [1, 4] {
        let call = || async {
            unary
                .clone()
                .call(wire::Request { id: 0, cluster: 0, body: Some(body()) })
                .await
                .unwrap()
        };
        let unary_us = cost_us(&env, at_once, call).await;
        let stream_us = async |peers: &Peers| {
            let call = || async {
                peers.call(&address, Lane::Quick, body(), Duration::from_secs(9)).await.unwrap()
            };
            cost_us(&env, at_once, call).await
        };
        let (grpc_us, frames_us) = (stream_us(&grpc).await, stream_us(&frames).await);
        println!(
            "{at_once} at once: unary {unary_us:.1} us, stream {grpc_us:.1} us, frames {frames_us:.1} us"
        );
    }
    Ok(())
}
