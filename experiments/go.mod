module github.com/gridline/gridline/experiments

go 1.26.0

require (
	github.com/gridline/gridline v0.0.0
	github.com/valyala/fastjson v1.6.10
)

require github.com/cespare/xxhash/v2 v2.3.0 // indirect

replace github.com/gridline/gridline => ../
