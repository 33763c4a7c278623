# Build from the repository's root: docker build --file deploy/Dockerfile --tag sketchmix .
FROM --platform=$BUILDPLATFORM golang:1.26 AS build
ARG TARGETOS TARGETARCH
WORKDIR /source
COPY go.mod go.sum ./
COPY internal/dataset/decoding/staticpurego internal/dataset/decoding/staticpurego
RUN go mod download
COPY . .
RUN mkdir -p /image/var/lib/sketchmix /image/tmp && chown 65532:65532 /image/var/lib/sketchmix && chmod 1777 /image/tmp && \
    install -D -m 644 /etc/ssl/certs/ca-certificates.crt /image/etc/ssl/certs/ca-certificates.crt && \
    scripts/collect-licenses.sh /image/usr/share/doc/sketchmix/THIRD-PARTY-LICENSES && \
    cp LICENSE NOTICE /image/usr/share/doc/sketchmix/ && \
    CGO_ENABLED=0 GOOS=$TARGETOS GOARCH=$TARGETARCH go build -trimpath -o /image/usr/bin/sketchmix ./cmd/sketchmix

FROM scratch
COPY --from=build /image /
USER 65532:65532
ENV SKETCHMIX_HOME=/var/lib/sketchmix SKETCHMIX_LOG_FORMAT=json
VOLUME /var/lib/sketchmix
EXPOSE 7400 7401
ENTRYPOINT ["/usr/bin/sketchmix"]
CMD ["coordinator", "run"]
