# The local API

## Authenticating the agent

After the agent was killed, `draw` sent its token and the photo to whatever listened on the old port. Session tokens had protected
the owner's token, but neither photos nor designers' tokens.

| Option | Verdict |
|---|---|
| A Unix socket in the home | Not built. Other users of the machine cannot enter the home, and `--agent http://...` would stop working. |
| TLS on loopback | Not built. Every designer's existing settings would need a fingerprint. |
| Check the process ID in the address file | Not built. It races with a crash, and a designer has no such file. |
| An HMAC of a challenge under the token's hash, on each new connection | Chosen. It needs no new setting, because the agent already stores that hash. |

The proof covers the server's address, because a program on the old port could otherwise pass the challenge to the restarted agent.
The price is that a tunnel to another port number is refused; such users need the `https` address.

A browser cannot ask for the proof. Its `http` links hold only a session that ends with the agent, and always use a port chosen at
start, because a script left on a fixed origin could read a later link. A random `*.localhost` name was considered instead, but not
every resolver knows those.

## Memory

Fifteen requests with a 24-megapixel TIFF each took the agent to 7.3 GB. Decoding already had a budget, but every body was read and
copied before it. A large request now waits for its share of a budget before its body is read. With 72 MB files the peak rose from
0.68 to 1.65 GB, and all were drawn in 11 s at a load average of about 60. Requests below 2 MiB never wait, so sliders keep moving.

An export is streamed from the one copy that the store reads. Compressing responses is off, because it held another copy.

## Who owns a mix

The coordinator records only the designer's name, so a new account of the same name owned its predecessor's mixes. Comparing creation
times would mix two machines' clocks. An account ID in each mix's record would be lost with the state directory. A new account instead
stores the IDs of the mixes that already carry its name, in the identity directory.

## Finding outdated mixes

A partner's current revision is in the catalogue. Pushing each change to every studio would use the downlink at peak for a mark that
nobody may be looking at. The agent fetches the catalogue when someone views a finished mix or plans a new one, and reuses it for one
millisecond per byte, which bounds the cost at 8 kbit/s for any size of consortium.
