# What outside services do
<!-- Data in and out: How a long job outlasts throttling, expired keys and thin links, and what it takes to reach somebody else's etcd -->

**The problem.** A review read the clouds' documents beside our client, and played their answers from a mock. A job of hours could be lost at its last step in
three ordinary ways. Throttling ended it after 5 to 34 s (20 runs), where our documents said three minutes. A part of an upload that took over 30 s
counted as silence, so a map of 13 MB could not be written at 2 Mbit/s. And temporary keys, which the documents recommended, were read once.
A listing of over 15 s counted as a hang: one of 56 s was begun 21 times. Two ways of naming an endpoint were ignored, so tokens went to the public cloud.

Nothing below has run against a real cloud. The tests are `tests/maps/test_store_habits.py`.

## When to give up
| Option | Verdict |
|---|---|
| 20 tries, as before | The backoff is random from 50 ms, so 20 tries can be over in 5 s |
| A longer backoff | A single 503 would then cost seconds, and S3 sends many |
| Three minutes, whatever the failure | A mistyped endpoint would take three minutes to report |
| **Three minutes, but 30 s for a server that has never answered this client** | Chosen. The client records the best that the server has done so far |

A 501 is final at once, since it would otherwise be repeated for three minutes. A `200 OK` whose body is an `<Error>` counts as a 503, for any request that is no read.

## What silence is
`reqwest`'s read timeout runs from the start of a request, sending included. We considered a timeout that grows with the body's length, which assumes a least speed, and
`TCP_USER_TIMEOUT`, which does not notice a server that takes the body and says nothing. We now hand the body over in pieces of 16 KiB, and each piece restarts the wait.
The same movement, in either direction, is the work's sign of life for a cluster's watchdog, so a listing beats once a page.
The last megabytes leave the kernel's buffer unseen, which is why a write still gets three times the silence of a read.

## Keys
`object_store` signs a request once, and repeats those bytes. So a provider that reads the file again, which was our first idea, helps only the next request, and the refused one still fails the job.
Repeating whole operations above the library would need every one to be repeatable. So the transport signs the refused request again, if the profile has other keys by then.
It does so for any 400 or 403, since the answer to a HEAD has no body that could say `ExpiredToken`.

AWS's own `aws-config` would follow every kind of profile, but brings a second HTTP stack to a build that takes minutes already. `credential_process` is a few lines, and lets
AWS's own program follow all of those. A profile that we cannot follow is refused: before, the machine's role silently stood in for it.
Google's external accounts are taken if their token is in a file or at a URL, which covers Kubernetes and the usual CI systems. Those that need a program or AWS's signature are refused, with the cause.

## Somebody else's etcd
Its gateway wants a token once authentication is on. A node logs in when etcd says that it must, and again when the token is forgotten. The password is in a variable and not a flag, which
`ps` would show and `cluster.json` would keep. Over plain HTTP anybody on the network can add an operator, so that is refused beyond loopback, unless `--etcd-unprotected` is given.
etcd names its errors only by fixed messages. One function turns those into an enum, and nothing else reads them.
