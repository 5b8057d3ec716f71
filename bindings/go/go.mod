module zroute

go 1.24
