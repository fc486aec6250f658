//! Compiles the schema without `protoc`.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    let schema = protox::compile(["tidemark/v1/tidemark.proto"], ["proto"])?;
    let out = std::path::PathBuf::from(std::env::var("OUT_DIR")?);
    std::fs::write(out.join("schema.bin"), prost::Message::encode_to_vec(&schema))?;
    tonic_prost_build::configure()
        .bytes(".")
        // It would make every reply several times as large.
        .boxed(".tidemark.v1.Reply.body.report")
        // It would double every result that may hold a refusal.
        .boxed(".tidemark.v1.Refusal.route")
        .message_attribute(".tidemark.v1.Health", "#[derive(serde::Serialize)]")
        .codec_path("crate::grpc_codec::Codec")
        .compile_fds(schema)?;
    Ok(())
}
