# Y4: the first client of 0.4.0 cannot fetch a new result

**Found by** a tester of the fixes. **It is no breach.**

With the program of dbc47c72, `fetch` of a new map's labels exits with 1: "makes no sense; is the cluster this version?".

**Cause.** A tile's output now ends with its part of the proof, which the old decoder takes for a damaged frame of Zstandard. It cannot read other labels from it, since the frame itself is unchanged. Four maps were all refused, and marginals and the labels of a graph came out bit for bit.

The manual of dbc47c72 already has the team install a release with a new format. The changelog lacked that step, and now has it. To strip the proof for old clients would be code for old programs alone.
