# UNTRIED: this file has never been built, for want of a Docker engine. docs/install.md says how it is meant to be used.
FROM golang:1.26 AS build
WORKDIR /src
COPY . .
RUN CGO_ENABLED=0 go build -ldflags '-s -w' -trimpath -o /out/ ./cmd/gridline ./cmd/gridline-station

FROM debian:stable-slim
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates tzdata && rm -rf /var/lib/apt/lists/* \
	&& useradd --system --user-group gridline && install -d -o gridline -g gridline /data
COPY --from=build /out/ /usr/local/bin/
USER gridline
WORKDIR /data
VOLUME /data
ENTRYPOINT ["gridline"]
CMD ["demo"]
