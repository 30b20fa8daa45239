//! Gives an old job's spec the `about` from which another engine writes its result.
//!
//! The old releases worked that out from the model's description each time. These are their rules.

use bytes::Bytes;
use serde_json::{Value, json};

use crate::{Format, hash64, plans};

/// A larger spec loses its model's description, so that it still fits in etcd. That costs only the page's backdrop.
const KEPT_BYTES_MAX: usize = 256 << 10;

/// `title` is what the job's model is called.
pub fn convert(format: Format, old: &[u8], title: &str) -> Option<Bytes> {
    let mut spec: Value = serde_json::from_slice(old).ok()?;
    if let Some(about) = spec.pointer_mut("/source/uploaded/about") {
        repack_plan(format, about)?;
    } else {
        let model = spec.pointer("/source/shared")?;
        let mut about = about(format, model)?;
        let mut inputs = Inputs::default();
        inputs.find_in(model);
        (about["name"], about["inputs"]) = (title.into(), json!(inputs));
        repack_plan(format, &mut about)?;
        spec["about"] = about;
        if old.len() > KEPT_BYTES_MAX {
            spec["source"] = json!({});
        }
    }
    Some(spec.to_string().into())
}

/// Whether its output includes the confidence of labels, which only the job's own engine can compute.
pub fn needs_engine_to_publish(spec: &[u8], output: &[u8]) -> bool {
    paths_in(output).len() > 1 && serde_json::from_slice(spec).is_ok_and(|it: Value| is_set(&it["task"]["label_grid"]))
}

/// The name of a job's output, and that of its confidence if it has one.
pub fn paths_in(output: &[u8]) -> Vec<String> {
    let output: Value = serde_json::from_slice(output).unwrap_or_default();
    ["path", "confidence"].iter().filter_map(|key| Some(output[key].as_str()?.to_owned())).collect()
}

fn is_set(value: &Value) -> bool {
    !value.is_null()
}

fn repack_plan(format: Format, about: &mut Value) -> Option<()> {
    if let Some(plan) = about.pointer_mut("/form/scenes/plan") {
        *plan = plans::of_scenes(format, plan.as_str()?)?.into();
    } else if let Some(plan) = about.pointer_mut("/form/annotated_graph/plan") {
        *plan = plans::of_graph(format, plan.as_str()?)?.into();
    }
    Some(())
}

fn about(format: Format, model: &Value) -> Option<Value> {
    let (kind, it) = model.as_object()?.iter().next()?;
    let grid = |size: &Value, labels: &Value| json!({"grid": {"height": size["height"], "width": size["width"], "labels": labels}});
    Some(match kind.as_str() {
        "Mosaic" => json!({"form": grid(it, &180.into())}),
        "Folder" => json!({"form": {"grid": it["shape"]}}),
        "Scenes" => json!({"form": {"scenes": it["survey"]}}),
        "Graph" => match (it.pointer("/role/Annotated"), it.pointer("/role/Weighted")) {
            (Some(survey), _) => json!({"form": {"annotated_graph": survey}}),
            (_, weighted) => json!({"form": {"graph": weighted.unwrap_or(&it["source"])["header"]}}),
        },
        "Weighted" => {
            let mut map = it.pointer("/image/Files/features/Raster").map_or(json!({}), |it| map_of(format, it));
            map["legend"] = it["legend"].clone();
            map["reading"]["weights"] = it["weights_digest"].clone();
            json!({"form": {"grid": it["shape"]}, "map": map})
        }
        "Scores" => {
            let (header, mut map) = (&it["raster"]["header"], map_of(format, &it["raster"]));
            map["legend"] = it["legend"].clone();
            // A single band is the score of one class against another.
            json!({"form": grid(header, &header["bands"].as_u64()?.max(2).into()), "map": map})
        }
        "Other" => about(format, it)?,
        "Map" => dress(about(format, &it["base"])?, it)?,
        _ => return None,
    })
}

fn map_of(format: Format, raster: &Value) -> Value {
    let (header, version) = (&raster["header"], &raster["version"]);
    let newest_chunk = if format == Format::V3 { &version["chunks"]["newest"] } else { &Value::Null };
    let version = hash64(json!([version["stamp"], newest_chunk]).to_string().as_bytes()) >> 16;
    let reading = json!({"input_version": format!("{version:012x}")});
    json!({"georef": header["georef"], "has_holes": header["has_holes"], "reading": reading})
}

/// Applies a model's legend, reading and window to what is known of its base.
fn dress(mut about: Value, model: &Value) -> Option<Value> {
    if is_set(&model["legend"]) {
        about["map"]["legend"] = model["legend"].clone();
    }
    for (key, value) in model["reading"].as_object()? {
        about["map"]["reading"][key] = value.clone();
    }
    let Some(window) = model["window"].as_str() else { return Some(about) };
    let numbers: Vec<u64> = window.split([',', 'x']).map(|it| it.parse().ok()).collect::<Option<_>>()?;
    let [top, left, height, width] = numbers[..] else { return None };
    about["form"]["grid"]["height"] = height.into();
    about["form"]["grid"]["width"] = width.into();
    if let Some(transform) = about.pointer_mut("/map/georef/transform").filter(|it| is_set(it)) {
        let [x, a, b, y, c, d]: [f64; 6] = serde_json::from_value(transform.take()).ok()?;
        let (top, left) = (top as f64, left as f64);
        *transform = json!([x + left * a + top * b, a, b, y + left * c + top * d, c, d]);
    }
    Some(about)
}

/// The files that a job has read, which no fetch may replace.
#[derive(Default, serde::Serialize)]
struct Inputs {
    names: Vec<String>,
    packed: Vec<Value>,
}

impl Inputs {
    fn find_in(&mut self, value: &Value) {
        let text = |path| value.pointer(path).and_then(Value::as_str).map(str::to_owned);
        let list = |path| value.pointer(path).and_then(Value::as_array).into_iter().flatten();
        if is_set(&value["version"]["stamp"]) {
            self.names.extend(text("/place/path").or(text("/place/url")));
            self.packed.extend(list("/version/members/packed").cloned());
        }
        if let Some(folder) = text("/path").or(text("/folder")) {
            let names = list("/files").chain([&value["file"]]).filter_map(|file| file["name"].as_str());
            self.names.extend(names.map(|name| format!("{folder}/{name}")));
        }
        let graph = text("/Held/path").or(text("/Chunks/path"));
        self.names
            .extend(graph.map(|it| if it.to_lowercase().ends_with(".uai") { it } else { format!("{it}/graph.json") }));
        self.names.extend(text("/Held/evidence"));
        match value {
            Value::Array(items) => items.iter().for_each(|item| self.find_in(item)),
            Value::Object(fields) => fields.values().for_each(|field| self.find_in(field)),
            _ => {}
        }
    }
}
