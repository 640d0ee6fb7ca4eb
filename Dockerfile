FROM rust:1-trixie AS build
WORKDIR /src
COPY . .
# Without the test tools, which a node in production has no use for.
RUN cargo build --release --locked --no-default-features

FROM debian:trixie-slim
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates && rm -rf /var/lib/apt/lists/* \
    && useradd --system --create-home splitsum && install -d -o splitsum -m 700 /etc/splitsum /var/lib/splitsum
COPY --from=build /src/target/release/splitsum /usr/local/bin/
USER splitsum
WORKDIR /etc/splitsum
ENTRYPOINT ["splitsum"]
