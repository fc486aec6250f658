# UNTESTED: no Docker engine was at hand, so this image has never been built.
FROM rust:1.95-bookworm AS build
RUN apt-get update && apt-get install -y --no-install-recommends bolt-22 libbolt-22-dev
WORKDIR /src
COPY . .
RUN --mount=type=cache,target=/usr/local/cargo/registry --mount=type=cache,target=/src/target \
    scripts/build-optimized --no-default-features --features kafka --locked \
    && "$(rustc --print target-libdir)/../bin/rust-objcopy" --strip-all target/optimized/tidemark /tidemark

FROM debian:bookworm-slim
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates \
    && rm -rf /var/lib/apt/lists/*
COPY --from=build /tidemark /usr/local/bin/tidemark
# The disk cache goes in /cache/tidemark, and is emptied when the node stops. Mount a local disk at
# /cache, and set TIDEMARK_CACHE_SIZE. With TIDEMARK_CACHE_DIR=/cache/files it outlasts a restart.
RUN install -d -o 7400 -g 7400 /cache
VOLUME /cache
ENV XDG_CACHE_HOME=/cache
USER 7400:7400
# For clients and other nodes; and for the status page, metrics and probes.
EXPOSE 7400 7480
ENTRYPOINT ["tidemark"]
CMD ["node"]
