module zroute-go-proxy

go 1.24

require zroute v0.0.0

replace zroute => ../../bindings/go
