//! The built-in mosaic against its definition, `tools/mosaic.py`, whose files also test the folder reader.

use std::process::Command;

use seamline_model::Rect;

use crate::support::patch;

#[test]
fn the_mosaic_equals_its_definition_also_far_from_the_origin() {
    let cases = [
        (1, 0u64, 0u64, None),
        (3, 470, 990, None),
        (9, 199_930, 199_890, Some(24)),
        (u64::MAX, 4_294_967_000, 3_000_000_007, None),
        (5, 0, 123, Some(1000)),
        (6, 77, 0, Some(0)),
    ];
    for (seed, top, left, noise) in cases {
        let folder = tempfile::tempdir().unwrap();
        let python = std::env::var("PYTHON").unwrap_or("python3".into());
        let mut tool = Command::new(python);
        tool.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/../../tools/mosaic.py")).arg(folder.path());
        tool.args(["--size=70x110".to_owned(), format!("--seed={seed}"), format!("--origin={top},{left}")]);
        tool.args(noise.map(|noise| format!("--noise={noise}")));
        assert!(tool.status().unwrap().success(), "tools/mosaic.py needs NumPy; `make test` installs it");

        let noise = noise.map_or(String::new(), |noise| format!(",noise={noise}"));
        let made = seamline_io::open(&format!("mosaic:70x110,seed={seed},top={top},left={left}{noise}")).unwrap();
        let read = seamline_io::open(folder.path().to_str().unwrap()).unwrap();
        for rect in [made.shape().rect(), Rect { top: 5, left: 9, height: 16, width: 33 }] {
            assert!(patch(&*made, rect) == patch(&*read, rect), "{} differs in {rect:?}", made.name());
        }
    }
}
