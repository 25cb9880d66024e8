module github.com/gridline/gridline/experiments

go 1.26.0

require (
	github.com/gridline/gridline v0.0.0
	github.com/klauspost/compress v1.20.4
	github.com/valyala/fastjson v1.6.10
	golang.org/x/sys v0.51.0
)

require (
	github.com/cespare/xxhash/v2 v2.3.0 // indirect
	github.com/fxamacker/cbor/v2 v2.10.0 // indirect
	github.com/go-json-experiment/json v1.27.2 // indirect
	github.com/x448/float16 v0.8.4 // indirect
	golang.org/x/text v0.43.0 // indirect
)

replace github.com/gridline/gridline => ../
