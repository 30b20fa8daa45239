//! The commands that take GDAL, PROJ or a network, and so are the Python package's. The program hands them over.

use std::env;
use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use crate::failure::Failure;

/// Names the only interpreter that is tried.
const PYTHON_VARIABLE: &str = "SEAMLINE_PYTHON";

const COMMANDS: [(&str, &str); 8] = [
    ("predict", "Run an ONNX network over an image, and store its probabilities"),
    ("rasterize", "Turn polygons into a raster of annotations or pins"),
    ("polygons", "Write a polygon for each patch of a map"),
    ("areas", "Give the area of each class of a map, in all or by zone"),
    ("diff", "Give what has changed from one map to another"),
    ("sample", "Draw reference points at random within each class of a map"),
    ("sheets", "Cut a map into named sheets"),
    ("nightly", "Retrain, label a mosaic, and publish the map if it is good enough"),
];

/// With `-c`, Python would first look for modules in the current folder, which may be anybody's.
const PRELUDE: &str = "import sys; sys.path[:] = filter(None, sys.path)";
const FIND: &str = "import importlib.util; sys.exit(not importlib.util.find_spec('seamline').origin)";
const RUN: &str = "from seamline.__main__ import main; sys.argv[0] = 'seamline'; main()";

/// Their part of the program's help.
pub(crate) fn help() -> String {
    let lines = COMMANDS.map(|(name, about)| format!("\n  {name:<12} {about}"));
    format!("Commands of the Python package:{}", lines.concat())
}

/// Whether a command line runs one of them, or asks for its help.
pub(crate) fn has_command(arguments: &[OsString]) -> bool {
    let name = arguments.get(if arguments.get(1).is_some_and(|word| word == "help") { 2 } else { 1 });
    COMMANDS.iter().any(|(command, _)| name.is_some_and(|name| name == command))
}

/// Replaces this process by the package's command. It returns only if no interpreter has the package.
pub(crate) fn hand_over(words: &[OsString]) -> Failure {
    let variable = |name| env::var_os(name).filter(|value| !value.is_empty()).map(PathBuf::from);
    let active = variable("VIRTUAL_ENV").map(|folder| folder.join("bin/python"));
    let usual = || active.into_iter().chain(["python3".into(), "python".into()]).collect();
    let run = |python: &PathBuf, code| {
        let mut command = Command::new(python);
        command.args(["-c", &format!("{PRELUDE}; {code}")]);
        command
    };
    let has_package =
        |python: &PathBuf| run(python, FIND).stdin(Stdio::null()).output().is_ok_and(|output| output.status.success());
    match variable(PYTHON_VARIABLE).map_or_else(usual, |named| vec![named]).into_iter().find(has_package) {
        Some(python) => {
            Failure::Failed(format!("cannot start {}: {}", python.display(), run(&python, RUN).args(words).exec()))
        }
        None => Failure::BadInput(format!(
            "this command comes with the Python package, which was not found; install it with its `polygons` extra, or \
             name an interpreter that has it in {PYTHON_VARIABLE}"
        )),
    }
}
