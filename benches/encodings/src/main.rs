//! Sizes and times of five encodings, on stand-ins for three stored values. Each time is the best of 200 batches.
use std::{hint::black_box, time::Instant};

macro_rules! record {
    ($name:ident { $($(#[$more:meta])* $tag:literal $field:ident: $type:ty = ($($prost:tt)*),)* }) => {
        #[derive(Clone, serde::Serialize, serde::Deserialize, minicbor::Encode, minicbor::Decode, prost::Message)]
        #[cbor(map)]
        struct $name { $($(#[$more])* #[n($tag)] #[prost($($prost)*, tag = $tag)] $field: $type,)* }
    };
}
record!(Decision {
    #[serde(with = "serde_bytes")] #[cbor(with = "minicbor::bytes")] 1 controller_state: Vec<u8> = (bytes),
    #[serde(with = "serde_bytes")] #[cbor(with = "minicbor::bytes")] 2 directive: Vec<u8> = (bytes),
    3 report: String = (string), 4 best_round: u32 = (uint32), 5 ending: String = (string),
});
record!(Time { 1 secs: u64 = (uint64), 2 nanos: u32 = (uint32), });
record!(Round { 1 decision: Decision = (message, required), 2 digest: u64 = (fixed64), 3 elapsed: Time = (message, required), 4 wire_bytes: u64 = (uint64), });
record!(Overlap { 1 prefix: u32 = (uint32), 2 suffix: u32 = (uint32), });
record!(Patch { 1 overlap: Overlap = (message, required), #[serde(with = "serde_bytes")] #[cbor(with = "minicbor::bytes")] 2 middle: Vec<u8> = (bytes), });
record!(Tile {
    1 tile: u32 = (uint32), 2 borders: Vec<Patch> = (message, repeated),
    #[serde(with = "serde_bytes")] #[cbor(with = "minicbor::bytes")] 3 note: Vec<u8> = (bytes),
    4 output: Patch = (message, required), 5 has_state: bool = (bool), 6 sent: Vec<u32> = (uint32, repeated),
});
record!(Entry { 1 written: Vec<Tile> = (message, repeated), });

fn best<T>(work: impl Fn() -> T) -> u128 {
    let batch = |_| { let start = Instant::now(); for _ in 0..10 { black_box(work()); } start.elapsed().as_nanos() / 10 };
    (0..200).map(batch).min().unwrap()
}
fn show<T>(name: &str, encode: impl Fn() -> Vec<u8>, decode: impl Fn(&[u8]) -> T) {
    let bytes = encode();
    println!("  {name:12} {:7} B {:8} ns {:8} ns", bytes.len(), best(&encode), best(|| decode(black_box(&bytes))));
}
fn compare<T>(name: &str, value: T)
where T: serde::Serialize + serde::de::DeserializeOwned + prost::Message + Default + minicbor::Encode<()> + for<'a> minicbor::Decode<'a, ()> {
    println!("{name}");
    show("postcard", || postcard::to_stdvec(&value).unwrap(), |it| postcard::from_bytes::<T>(it).unwrap());
    show("prost", || value.encode_to_vec(), |it| <T as prost::Message>::decode(it).unwrap());
    show("minicbor", || minicbor::to_vec(&value).unwrap(), |it| minicbor::decode::<T>(it).unwrap());
    show("rmp-serde", || rmp_serde::to_vec_named(&value).unwrap(), |it| rmp_serde::from_slice::<T>(it).unwrap());
    show("ciborium", || { let mut to = Vec::new(); ciborium::into_writer(&value, &mut to).unwrap(); to }, |it| ciborium::from_reader::<T, _>(it).unwrap());
}
fn main() {
    let decision = Decision { controller_state: vec![200; 120], directive: vec![200; 16], report: "x".repeat(220), best_round: 7, ending: String::new() };
    compare("a saved round", Round { decision, digest: u64::MAX / 3, elapsed: Time { secs: 12, nanos: 345_678_901 }, wire_bytes: 1 << 24 });
    for bytes in [30, 1000] {
        let patch = Patch { overlap: Overlap { prefix: 40, suffix: 300 }, middle: vec![200; bytes] };
        let tile = Tile { tile: 5000, borders: vec![patch.clone(); 4], note: vec![200; 80], output: patch, has_state: true, sent: vec![1, 5001] };
        compare(&format!("an entry of 64 tiles, with patches of {bytes} bytes"), Entry { written: vec![tile; 64] });
    }
}
