# Message encoding: postcard or prost

## Problem

The original plan named prost for frames. Messages contain range sets, selections and other types
that must be validated when they are decoded, and the same types are log entries and snapshot
content. With prost each of them needs a second, generated struct and two conversions.

## Measurement

The same structs derived both encodings, so the prost figures leave out those conversions. Release
build, best of 7 runs of 200,000 iterations, on a 32-core virtual machine under unrelated load.
Encoding appends to a reused buffer.

| Message | Codec | Bytes | Encode | Decode |
|---|---|---|---|---|
| 4 assignments, each with 2 cell ranges and a source | postcard | 117 | 210 ns | 254 ns |
| | prost 0.14 | 182 | 345 ns | 487 ns |
| Pull of 64 strided leaf runs | postcard | 145 | 328 ns | 166 ns |
| | prost 0.14 | 154 | 458 ns | 502 ns |

## Choice

postcard. It is 6 to 36% smaller, because it has no field tags or nested lengths, and faster. The
time does not matter much: either codec costs under 1 µs, against about 20 µs of CPU for a
scheduler's request and reply on a socket. What decided is that one serde type serves the wire, the
log and the state machines.

The cost is that postcard is not self-describing: adding a field breaks compatibility. The protocol
version is therefore part of the TLS handshake (ALPN), where a mismatch gives a clear error without
an extra round trip, and every stored file starts with a format version. A rolling upgrade across
protocol versions is not possible.
