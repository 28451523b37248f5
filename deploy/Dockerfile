# Build from the repository's root: docker build --file deploy/Dockerfile --tag tpir .

FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --locked --release --package tpir && strip target/release/tpir

FROM debian:bookworm-slim
# `tpir status` and `tpir probe` check browser URLs against these CAs.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /source/target/release/tpir /usr/local/bin/
USER 65532:65532
ENTRYPOINT ["tpir"]
