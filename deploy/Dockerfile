# From the repository's root:  docker build --file deploy/Dockerfile --tag ledgerline .
FROM docker.io/library/rust:1.95.0-bookworm AS build
WORKDIR /source
COPY . .
RUN make build

FROM docker.io/library/debian:bookworm-slim
# The certificates are for backups to S3, and psql is for whoever has to look inside.
RUN apt-get update \
    && apt-get install --yes --no-install-recommends ca-certificates postgresql-client \
    && rm -r /var/lib/apt/lists \
    && useradd --uid 10001 --create-home --home-dir /var/lib/ledgerline ledgerline
COPY --from=build /source/target/release/ledgerline /usr/local/bin/
USER 10001
VOLUME /var/lib/ledgerline
EXPOSE 5432 8432 8433
ENTRYPOINT ["ledgerline"]
CMD ["demo"]
