//! Whatever NumPy would call the same array is the same model. Refusals are tested from outside, in `tests/`.

use fastrand::Rng;
use seamline_io::{Directory, Folder};
use seamline_model::{Grid, Patch, Shape};

use crate::support::{files_of, folder_of, npy, open, patch, random_model, random_rect};

#[test]
fn every_type_and_order_gives_the_patches_of_the_model_in_memory() {
    let mut rng = Rng::with_seed(1);
    let kinds = ["|i1", "|u1", "<i2", ">i2", "<u2", "<i4", ">u4", "<i8", ">i8", "<u8", "<f2", ">f4", "<f4", "<f8"];
    for (kind, fortran) in kinds.into_iter().flat_map(|kind| [(kind, false), (kind, true)]) {
        // The last is too large for one buffer.
        for (height, width, labels) in [(1, 1, 2), (1, 13, 3), (11, 1, 256), (7, 9, 5), (131, 41, 53)] {
            let shape = Shape { height, width, labels };
            let model = random_model(&mut rng, shape, if kind.contains('u') { 0 } else { -100 });
            let folder = folder_of(files_of(&model, kind, fortran));
            let grid = open(&folder).unwrap();
            assert_eq!((grid.shape(), grid.penalty()), (shape, model.penalty()));
            assert_eq!(grid.strength_max(), model.strength_max());

            let mut reused = Patch::default();
            for rect in [shape.rect()].into_iter().chain((0..8).map(|_| random_rect(&mut rng, shape))) {
                grid.read(rect, &mut reused).unwrap();
                assert!(reused == patch(&model, rect), "{kind}, fortran {fortran}, {shape:?}, {rect:?}");
            }
        }
    }
}

#[test]
fn the_limits_of_the_contract_are_read_exactly() {
    let folder = folder_of(vec![
        ("scores.npy", npy("<i8", false, &[1, 2, 2], &[-32768, 32767, 0, 1])),
        ("right.npy", npy("<i4", false, &[1, 1], &[1 << 20])),
        ("down.npy", npy::<i32>("<f8", false, &[0, 2], &[])),
    ]);
    let grid = open(&folder).unwrap();
    let all = patch(&*grid, grid.shape().rect());
    assert_eq!((all.scores, all.across), (vec![-32768, 32767, 0, 1], vec![0, 1 << 20, 0]));
}

#[test]
fn fractions_are_rounded_once_at_a_stated_scale() {
    let folder = folder_of(vec![
        ("scores.npy", npy("<f4", false, &[1, 2, 2], &[-7.3, 0.001, 2.5, 11.0])),
        ("right.npy", npy("<f8", false, &[1, 1], &[1.5])),
        ("down.npy", npy::<i32>("<i2", false, &[0, 2], &[])),
    ]);
    let path = folder.path().to_str().unwrap();
    let curved = Folder::find(path, Default::default()).unwrap();
    let scale = curved.scale.unwrap();
    assert_eq!((scale.fraction_bits, scale.remainders.is_curved, scale.remainders.in_strengths), (22, true, false));
    assert!((scale.offset - 11.001).abs() < 1e-6);
    let grid = curved.open(&Directory::new(path)).unwrap();
    let all = patch(&*grid, grid.shape().rect());
    assert_eq!((all.scores, all.across), (vec![-23862, 32766, -24706, 32766], vec![0, 12288 << 9, 0]));

    let model = Folder::find(path, seamline_io::Purpose { temperature: 0.01, ..Default::default() }).unwrap();
    let scale = model.scale.unwrap();
    assert_eq!((scale.fraction_bits, scale.remainders.in_costs, scale.remainders.in_strengths), (13, true, false));
    assert!((scale.offset - (11.001 - 2.0 * 32767.0 / 8192.0)).abs() < 1e-6);
    let grid = model.open(&Directory::new(&model.path)).unwrap();
    let all = patch(&*grid, grid.shape().rect());
    assert_eq!((all.scores, all.across), (vec![-24655, 32767, -24961, 32767], vec![0, 12288, 0]));
    assert_eq!(grid.strength_max(), 12288);
}

#[test]
fn an_exported_model_is_the_same_model() {
    let mut wide = random_model(&mut Rng::with_seed(2), Shape { height: 35, width: 1030, labels: 3 }, -100);
    (wide.right[77], wide.penalty) = (40_000, Some(vec![0, 1, 2, 3, 4, 5, 6, 7, 8]));
    let [mosaic, column] = ["mosaic:33x50,seed=4,top=9", "mosaic:17x1"].map(|name| seamline_io::open(name).unwrap());
    for model in [&wide as &dyn Grid, &*mosaic, &*column] {
        let folder = tempfile::tempdir().unwrap();
        let export =
            || seamline_io::export::<Box<dyn std::error::Error + Send + Sync>>(model, folder.path(), 3, &|_| ());
        export().unwrap();
        let (copy, all) = (open(&folder).unwrap(), model.shape().rect());
        assert!(patch(&*copy, all) == patch(model, all) && copy.penalty() == model.penalty(), "{}", model.name());
        assert!(export().unwrap_err().to_string().contains("exists already"));
    }
}
