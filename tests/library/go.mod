module zroute-library-tests

go 1.24

require zroute v0.0.0

replace zroute => ../../bindings/go
