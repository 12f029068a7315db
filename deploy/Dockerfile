# From the repository's root: docker build -f deploy/Dockerfile -t berth .
FROM golang:1.26.12 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /image/usr/local/bin/berth ./cmd/berth \
 && install -D -m 644 /etc/ssl/certs/ca-certificates.crt /image/etc/ssl/certs/ca-certificates.crt \
 && install -d -m 1777 /image/tmp \
 && install -d -o 7700 -g 7700 /image/var/lib/berth

FROM scratch
COPY --from=build /image /
USER 7700:7700
EXPOSE 7700 7701
ENTRYPOINT ["/usr/local/bin/berth"]
# Mount the node's folder and its disk at these.
CMD ["node", "--config", "/etc/berth/node.json", "--data", "/var/lib/berth"]
