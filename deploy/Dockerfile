# From the repository's root: docker build -f deploy/Dockerfile -t seamline .
FROM rust:1-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked -p seamline-cli && strip target/release/seamline

FROM debian:bookworm-slim
RUN apt-get update \
    && apt-get install -y --no-install-recommends ca-certificates etcd-server \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --system --uid 7400 seamline \
    && install -d -o seamline /var/lib/seamline
COPY --from=build /source/target/release/seamline /usr/local/bin/
USER 7400
VOLUME /var/lib/seamline
# Peers and clients; and etcd.
EXPOSE 7400 7401 7402
ENTRYPOINT ["seamline"]
