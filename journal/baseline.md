# The baseline

Commit `bfb00e76f2abd963739cbef03da3aae59fbd3ac7`, tagged `baseline`, is the first that does the whole job: the demo
evicts the 18-guest corpus, kills the service and reads every byte back. Later versions are measured against it.

Its protocol predates the first release, so its clients and service talk only to each other. To compare, let the
current benchmark drive its program:

```sh
git worktree add ../baseline baseline && cargo build --release --manifest-path ../baseline/Cargo.toml
target/release/coldpool-sim bench --dumps corpus --coldpool ../baseline/target/release/coldpool
```
