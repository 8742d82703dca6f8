# The image for `tandem init --kubernetes`. From the root of a checkout:
#   docker build --file packaging/Dockerfile --tag IMAGE .
FROM debian:12 AS build
RUN apt-get update && apt-get install --yes --no-install-recommends ca-certificates git make xz-utils
COPY . /tandem
WORKDIR /tandem
RUN make package

FROM debian:12-slim
# The manifests run as this user. The package would otherwise choose a number.
RUN groupadd --gid 7400 tandem && useradd --uid 7400 --gid 7400 --home-dir /var/lib/tandem tandem
RUN --mount=from=build,source=/tandem/dist,target=/dist \
    apt-get update && apt-get install --yes --no-install-recommends /dist/tandem_*.deb && rm -r /var/lib/apt/lists
USER 7400:7400
EXPOSE 7400 7401
ENTRYPOINT ["tandem"]
