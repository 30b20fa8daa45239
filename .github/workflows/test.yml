# This workflow has never run: Seamline was developed without access to GitHub. The command in it is the one that we run.
name: Test

on:
  push:
    branches: [main]
  pull_request:

permissions:
  contents: read

concurrency:
  group: test-${{ github.ref }}
  cancel-in-progress: true

jobs:
  test:
    runs-on: ubuntu-24.04
    timeout-minutes: 120
    # Ubuntu's Chromium is a snap, and Debian's packages are those that we have tested with.
    container:
      image: rust:1-bookworm
      options: --init
    steps:
      - uses: actions/checkout@v4
      - uses: Swatinem/rust-cache@v2
      - run: make test
        env:
          CARGO_INCREMENTAL: 0
