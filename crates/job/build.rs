//! Computes the engine's fingerprint: a hash of everything that this crate's programs are built from.
//!
//! That is the code of this crate and of the workspace's crates below it, the locked release of every library that they
//! use, the features chosen for those, and the flags for C code. So nobody has to remember to raise a version. Comments,
//! layout, unit tests, the release's number and the crates that only publish results do not count.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use proc_macro2::{Delimiter, Spacing, TokenStream, TokenTree};

/// It takes finished files, and no program calls it.
const PUBLISHING: &str = "seamline-publish";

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
    add(&settings_in(&root.join("Cargo.toml")));
    add(&settings_in(&root.join(".cargo/config.toml")));
    for name in needed_by(env!("CARGO_PKG_NAME"), &packages) {
        for package in &packages[name] {
            add(name);
            match package.checksum {
                Some(checksum) => add(checksum),
                None => {
                    let folder = root.join("crates").join(name.trim_start_matches("seamline-"));
                    add(&settings_in(&folder.join("Cargo.toml")));
                    for path in files_in(&folder.join("src")) {
                        // A file that is not Rust yet is for the compiler to complain of.
                        add_code(read(&path).parse().unwrap_or_default(), &mut add);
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

/// A manifest without its comments, and without the line that has the release's number.
fn settings_in(path: &Path) -> String {
    let release = concat!("version = \"", env!("CARGO_PKG_VERSION"), "\"");
    let counts = |line: &&str| !line.is_empty() && !line.starts_with('#') && *line != release;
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
        if name != PUBLISHING && needed.insert(name) {
            pending.extend(packages[name].iter().flat_map(|package| &package.dependencies));
        }
    }
    needed
}
