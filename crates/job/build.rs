//! Computes the engine's fingerprint: a hash of everything that this crate's programs are built from.
//!
//! That is the code of this crate and of the workspace's crates below it, the locked release of every library that they
//! use, the features chosen for those, and the flags for C code. So nobody has to remember to raise a version. Comments,
//! layout, tests and their libraries, the release's number, and the code that is named below do not count. The writers of
//! results do, since several nodes paint one map.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use proc_macro2::{Delimiter, Spacing, TokenStream, TokenTree};

/// These crates only move bytes: finished files to their places, and an input's from the version to which it is pinned.
const CARRIERS: [&str; 2] = ["seamline-publish", "seamline-store"];

/// These modules of this crate only look at results or at rights. `tests/test_repository.py` checks that no other uses them.
const ONLOOKERS: [&str; 3] = ["evaluate", "file_survey", "sketch"];

/// A package of `Cargo.lock`.
#[derive(Default)]
struct Package<'a> {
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
    let needed = needed_by(env!("CARGO_PKG_NAME"), &packages);
    let is_needed = |line: &&str| line.split(' ').next().is_some_and(|key| key == "edition" || needed.contains(key));
    read(&root.join("Cargo.toml")).lines().filter(is_needed).for_each(&mut add);
    add(&settings_in(&root.join(".cargo/config.toml")));
    for name in needed {
        for package in &packages[name] {
            add(name);
            match package.checksum {
                Some(checksum) => add(checksum),
                None => {
                    add(&settings_in(&folder_of(name).join("Cargo.toml")));
                    let sources = folder_of(name).join("src");
                    let is_onlooker =
                        |path: &Path| ONLOOKERS.iter().any(|it| path == sources.join(it).with_extension("rs"));
                    let counts = |path: &&PathBuf| !(name == env!("CARGO_PKG_NAME") && is_onlooker(path));
                    for path in files_in(&sources).iter().filter(counts) {
                        // A file that is not Rust yet is for the compiler to complain of.
                        add_code(read(path).parse().unwrap_or_default(), &mut add);
                    }
                }
            }
        }
    }
    println!("cargo::rustc-env=SEAMLINE_ENGINE={}", &hasher.finalize().to_hex()[..16]);
}

/// That of one of the workspace's crates.
fn folder_of(name: &str) -> PathBuf {
    Path::new("..").join(name.trim_start_matches("seamline-"))
}

/// A file's text, with the same line endings on every system.
fn read(path: &Path) -> String {
    println!("cargo::rerun-if-changed={}", path.display());
    let bytes = fs::read(path).unwrap_or_else(|error| panic!("{}: {error}", path.display()));
    String::from_utf8_lossy(&bytes).replace("\r\n", "\n")
}

/// A manifest without its comments, and without the libraries of its tests.
fn settings_in(path: &Path) -> String {
    let mut is_for_tests = false;
    let counts = |line: &&str| {
        if line.starts_with('[') {
            is_for_tests = *line == "[dev-dependencies]";
        }
        !is_for_tests && !line.is_empty() && !line.starts_with('#')
    };
    read(path).lines().filter(counts).collect::<Vec<_>>().join("\n")
}

/// Gives `add` each token, but for those of doc comments and of modules of tests.
fn add_code(code: TokenStream, add: &mut impl FnMut(&str)) {
    use TokenTree::{Group, Ident, Punct};
    let starts = |attribute: &proc_macro2::Group, text: &str| {
        attribute.delimiter() == Delimiter::Bracket && attribute.stream().to_string().replace(' ', "").starts_with(text)
    };
    let tokens: Vec<TokenTree> = code.into_iter().collect();
    let mut rest = &tokens[..];
    loop {
        rest = match rest {
            [Punct(hash), Group(attribute), rest @ ..] | [Punct(hash), Punct(_), Group(attribute), rest @ ..]
                if hash.as_char() == '#' && starts(attribute, "doc=") =>
            {
                rest
            }
            [Punct(hash), Group(attribute), Ident(item), Ident(_), _, rest @ ..]
                if hash.as_char() == '#' && item == "mod" && starts(attribute, "cfg(test)") =>
            {
                rest
            }
            [Group(group), rest @ ..] => {
                add(&format!("{:?}", group.delimiter()));
                add("(");
                add_code(group.stream(), add);
                add(")");
                rest
            }
            // `&&` is not `& &`.
            [Punct(sign), rest @ ..] if sign.spacing() == Spacing::Joint => {
                add(&format!("{sign} joint"));
                rest
            }
            [token, rest @ ..] => {
                add(&token.to_string());
                rest
            }
            [] => return,
        };
    }
}

/// The Rust files below a folder, in the order of their names, but for those of modules of tests.
fn files_in(folder: &Path) -> BTreeSet<PathBuf> {
    let mut files = BTreeSet::new();
    for entry in fs::read_dir(folder).unwrap_or_else(|error| panic!("{}: {error}", folder.display())) {
        let path = entry.expect("a folder of sources can be listed").path();
        if path.file_stem().is_some_and(|name| name == "tests") {
            continue;
        }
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
        if CARRIERS.contains(&name) || !needed.insert(name) {
            continue;
        }
        for Package { checksum, dependencies } in &packages[name] {
            // For our own crates, the lock also lists the libraries of their tests.
            let manifest = checksum.is_none().then(|| settings_in(&folder_of(name).join("Cargo.toml")));
            pending.extend(dependencies.iter().filter(|it| manifest.as_ref().is_none_or(|text| text.contains(**it))));
        }
    }
    needed
}
