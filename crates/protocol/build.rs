//! Compiles the schema without `protoc`.

use tonic_prost_build::manual::{Builder, Method, Service};

const CODEC: &str = "crate::grpc_codec::Codec";

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    let schema = protox::compile(["tidemark/v1/tidemark.proto"], ["proto"])?;
    let out = std::path::PathBuf::from(std::env::var("OUT_DIR")?);
    std::fs::write(out.join("schema.bin"), prost::Message::encode_to_vec(&schema))?;
    tonic_prost_build::configure()
        .bytes(".")
        // They would make every request or reply larger.
        .boxed(".tidemark.v1.Reply.body.report")
        .boxed(".tidemark.v1.Reply.body.description")
        .boxed(".tidemark.v1.Reply.body.probe")
        .boxed(".tidemark.v1.Request.body.probe")
        .boxed(".tidemark.v1.Request.body.relay")
        .boxed(".tidemark.v1.Request.body.take_snapshot")
        .boxed(".tidemark.v1.Request.body.add_snapshot")
        .boxed(".tidemark.v1.Reply.body.snapshot_state")
        .boxed(".tidemark.v1.Append.cut")
        // The simulation needs the same bytes in each run.
        .btree_map(".tidemark.v1.NodeStatus.troubles")
        // It would double every result that may hold a refusal.
        .boxed(".tidemark.v1.Refusal.route")
        .message_attribute(".tidemark.v1.Health", "#[derive(serde::Serialize)]")
        .codec_path(CODEC)
        .build_server(false)
        .compile_fds(schema)?;
    generate_server();
    Ok(())
}

/// The server gets its messages as bytes, so that it can find the memory before it decodes them.
fn generate_server() {
    let method = |name: &str, route: &str, output: &str| {
        let method = Method::builder().name(name).route_name(route).comment(route);
        method.input_type("bytes::Bytes").output_type(output).codec_path(CODEC)
    };
    let exchange = method("exchange", "Exchange", "super::Replies");
    let service = (Service::builder().name("Tidemark").package("tidemark.v1"))
        .method(exchange.client_streaming().server_streaming().build())
        .method(method("call", "Call", "super::Reply").build());
    Builder::new().build_client(false).compile(&[service.build()]);
}
