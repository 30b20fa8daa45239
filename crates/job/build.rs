//! Computes the engine's fingerprint: a hash of everything that this crate's programs are built from.
//!
//! That is the source of this crate and of the workspace's crates below it, the locked release of every library that
//! they use, the features chosen for those, and the flags for C code. Nobody has to remember to raise a version, and a
//! change that stays within the cluster's runtime or the commands leaves the fingerprint as it is.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

/// A package of `Cargo.lock`.
#[derive(Default)]
struct Package<'a> {
    version: &'a str,
    /// Only libraries from a registry have one.
    checksum: Option<&'a str>,
    dependencies: Vec<&'a str>,
}

fn main() {
    let root = Path::new("../..");
    let lock = read(&root.join("Cargo.lock"));
    let packages = parse_lock(&lock);

    let mut hasher = blake3::Hasher::new();
    let mut add = |text: &str| {
        hasher.update(&(text.len() as u64).to_le_bytes()).update(text.as_bytes());
    };
    add(&read(&root.join("Cargo.toml")));
    add(&read(&root.join(".cargo/config.toml")));
    for name in needed_by(env!("CARGO_PKG_NAME"), &packages) {
        for package in &packages[name] {
            add(name);
            add(package.version);
            match package.checksum {
                Some(checksum) => add(checksum),
                None => {
                    let folder = root.join("crates").join(name.trim_start_matches("seamline-"));
                    add(&read(&folder.join("Cargo.toml")));
                    for path in files_in(&folder.join("src")) {
                        add(&read(&path));
                    }
                }
            }
        }
    }
    println!("cargo::rustc-env=SEAMLINE_ENGINE={}", &hasher.finalize().to_hex()[..16]);
}

/// A file's text, with the same line endings on every system.
fn read(path: &Path) -> String {
    println!("cargo::rerun-if-changed={}", path.display());
    let bytes = fs::read(path).unwrap_or_else(|error| panic!("{}: {error}", path.display()));
    String::from_utf8_lossy(&bytes).replace("\r\n", "\n")
}

/// The Rust files below a folder, in the order of their names.
fn files_in(folder: &Path) -> BTreeSet<PathBuf> {
    let mut files = BTreeSet::new();
    for entry in fs::read_dir(folder).unwrap_or_else(|error| panic!("{}: {error}", folder.display())) {
        let path = entry.expect("a folder of sources can be listed").path();
        if path.is_dir() {
            files.extend(files_in(&path));
        } else if path.extension().is_some_and(|ending| ending == "rs") {
            files.insert(path);
        }
    }
    files
}

/// The releases of each package, by its name.
fn parse_lock(lock: &str) -> BTreeMap<&str, Vec<Package<'_>>> {
    let mut packages: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for section in lock.split("[[package]]").skip(1) {
        let mut name = "";
        let mut package = Package::default();
        for line in section.lines() {
            let Some((key, rest)) = line.split_once('"') else { continue };
            let value = rest.split(['"', ' ']).next().unwrap_or_default();
            match key.trim_matches([' ', '=']) {
                "name" => name = value,
                "version" => package.version = value,
                "checksum" => package.checksum = Some(value),
                "" => package.dependencies.push(value),
                _ => {}
            }
        }
        packages.entry(name).or_default().push(package);
    }
    packages
}

/// A package, and all that it depends on directly or not.
fn needed_by<'a>(name: &'a str, packages: &BTreeMap<&'a str, Vec<Package<'a>>>) -> BTreeSet<&'a str> {
    let mut needed = BTreeSet::new();
    let mut pending = vec![name];
    while let Some(name) = pending.pop() {
        if needed.insert(name) {
            pending.extend(packages[name].iter().flat_map(|package| &package.dependencies));
        }
    }
    needed
}
