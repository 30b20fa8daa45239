//! Polygons as a folder of GeoParquet 1.1 files. Each table is one row group, which any thread compresses.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::Path;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use bytes::Bytes;
use parquet::basic::{Compression, ZstdLevel};
use parquet::column::writer::{ColumnCloseResult, get_column_writer, get_typed_column_writer};
use parquet::data_type::{ByteArray, ByteArrayType, DataType, DoubleType, Int32Type, Int64Type};
use parquet::errors::Result as ParquetResult;
use parquet::file::metadata::KeyValue;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::writer::{SerializedFileWriter, SerializedPageWriter, TrackedWrite};
use parquet::schema::parser::parse_message_type;
use parquet::schema::types::{ColumnPath, SchemaDescriptor};
use serde_json::{Value, json};

use crate::error::Error;
use crate::folder::NewFolder;
use crate::ground::Ground;
use crate::outlines::{Outlining, Table, outline};
use crate::work::Work;

/// A file ends with the row group that takes it past this size.
const FILE_BYTES: usize = 128 << 20;

/// Two columns that show one of the codes in a key.
pub struct ClassField {
    /// What comes before `value` and `class` in their names.
    pub prefix: String,
    /// The bits of the key below this code.
    pub shift: u32,
    /// The name of each class. Any other is called by its code.
    pub names: BTreeMap<u16, String>,
}

/// A folder that has been claimed, and is yet to be written.
pub struct GeoParquet(NewFolder);

/// What all files have in common.
struct Layout<'a> {
    fields: &'a [ClassField],
    has_hectares: bool,
    schema: SchemaDescriptor,
    properties: Arc<WriterProperties>,
}

/// The compressed columns of one table.
type RowGroup = Vec<(Bytes, ColumnCloseResult)>;

/// The files so far.
struct Parts<'a> {
    folder: &'a NewFolder,
    layout: &'a Layout<'a>,
    count: usize,
    open: Option<SerializedFileWriter<File>>,
    /// Makes the last closed file durable, while the next is written.
    syncing: Option<JoinHandle<std::io::Result<()>>>,
}

impl GeoParquet {
    /// Refuses a path that is taken. With `overwrite` it may be a folder that holds only such files as this writes.
    pub fn begin(path: &Path, overwrite: bool) -> Result<GeoParquet, Error> {
        NewFolder::begin(path, overwrite).map(GeoParquet)
    }

    /// For [`Outlining::scratch`].
    pub fn scratch(&self) -> &Path {
        self.0.scratch()
    }

    /// Writes the polygons. `crs` is in PROJJSON, or null.
    pub fn write(&self, outlining: Outlining, work: Work, fields: &[ClassField], crs: &Value) -> Result<(), Error> {
        let failed = Error::writing(&self.0.name);
        let layout = Layout::new(fields, !matches!(outlining.ground, Ground::Unknown), crs);
        let mut parts = Parts { folder: &self.0, layout: &layout, count: 0, open: None, syncing: None };
        let encode = |table| layout.encode(table).map_err(&failed);
        outline(outlining, work, &encode, |group| parts.append(group).map_err(&failed))?;
        parts.finish().map_err(&failed)
    }

    /// Puts what was written in its place.
    pub fn publish(self) -> Result<(), Error> {
        self.0.publish()
    }
}

impl Layout<'_> {
    fn new<'a>(fields: &'a [ClassField], has_hectares: bool, crs: &Value) -> Layout<'a> {
        let columns = |ClassField { prefix, .. }: &ClassField| {
            format!("required int32 {prefix}value; required binary {prefix}class (STRING);")
        };
        let message = format!(
            "message polygons {{
                {} required int64 pixels; optional double hectares; required binary geometry;
                required group bbox {{
                    required double xmin; required double ymin; required double xmax; required double ymax;
                }}
            }}",
            String::from_iter(fields.iter().map(columns))
        );
        let schema = SchemaDescriptor::new(parse_message_type(&message).expect("the schema is sound").into());
        let covering = ["xmin", "ymin", "xmax", "ymax"].map(|bound| (bound, ["bbox", bound]));
        let geometry = json!({
            "encoding": "WKB",
            "geometry_types": ["Polygon"],
            "crs": crs,
            "orientation": "counterclockwise",
            "covering": {"bbox": BTreeMap::from(covering)},
        });
        let about = json!({"version": "1.1.0", "primary_column": "geometry", "columns": {"geometry": geometry}});
        let mut properties = WriterProperties::builder()
            .set_compression(Compression::ZSTD(ZstdLevel::default()))
            .set_dictionary_enabled(false)
            .set_statistics_enabled(EnabledStatistics::Chunk)
            .set_column_statistics_enabled(ColumnPath::from("geometry"), EnabledStatistics::None)
            .set_offset_index_disabled(true)
            .set_key_value_metadata(Some(vec![KeyValue::new("geo".into(), about.to_string())]));
        for ClassField { prefix, .. } in fields {
            properties = properties.set_column_dictionary_enabled(format!("{prefix}class").into(), true);
        }
        Layout { fields, has_hectares, schema, properties: properties.build().into() }
    }

    fn encode(&self, table: Table) -> ParquetResult<RowGroup> {
        let mut group = RowGroup::new();
        for ClassField { shift, names, .. } in self.fields {
            let codes = Vec::from_iter(table.keys.iter().map(|key| i32::from((key >> shift) as u16)));
            let mut known: BTreeMap<i32, ByteArray> = BTreeMap::new();
            let name_of = |code: i32| names.get(&(code as u16)).cloned().unwrap_or_else(|| code.to_string());
            let named = |&code: &i32| known.entry(code).or_insert_with(|| name_of(code).into_bytes().into()).clone();
            self.add::<Int32Type>(&mut group, &codes, None)?;
            self.add::<ByteArrayType>(&mut group, &Vec::from_iter(codes.iter().map(named)), None)?;
        }
        self.add::<Int64Type>(&mut group, &table.pixels, None)?;
        self.add::<DoubleType>(&mut group, &table.hectares, Some(&vec![self.has_hectares.into(); table.keys.len()]))?;
        let (wkb, starts) = (Bytes::from(table.wkb), [&0].into_iter().chain(&table.ends));
        let shapes = Vec::from_iter(starts.zip(&table.ends).map(|(&start, &end)| wkb.slice(start..end).into()));
        self.add::<ByteArrayType>(&mut group, &shapes, None)?;
        table.bounds.iter().try_for_each(|bounds| self.add::<DoubleType>(&mut group, bounds, None))?;
        Ok(group)
    }

    /// Adds the next column. An optional one has a level for each row, which is 1 where it has a value.
    fn add<T: DataType>(&self, group: &mut RowGroup, values: &[T::T], levels: Option<&[i16]>) -> ParquetResult<()> {
        let mut bytes = TrackedWrite::new(Vec::new());
        let pages = Box::new(SerializedPageWriter::new(&mut bytes));
        let column = get_column_writer(self.schema.column(group.len()), self.properties.clone(), pages);
        let mut column = get_typed_column_writer::<T>(column);
        column.write_batch(values, levels, None)?;
        let closed = column.close()?;
        group.push((bytes.into_inner()?.into(), closed));
        Ok(())
    }
}

impl Parts<'_> {
    fn append(&mut self, group: RowGroup) -> ParquetResult<()> {
        let file = self.open()?;
        let mut rows = file.next_row_group()?;
        group.into_iter().try_for_each(|(bytes, closed)| rows.append_column(&bytes, closed))?;
        rows.close()?;
        if file.bytes_written() >= FILE_BYTES { self.close() } else { Ok(()) }
    }

    fn open(&mut self) -> ParquetResult<&mut SerializedFileWriter<File>> {
        if self.open.is_none() {
            let (file, Layout { schema, properties, .. }) = (self.folder.create_part(self.count)?, self.layout);
            self.open = Some(SerializedFileWriter::new(file, schema.root_schema_ptr(), properties.clone())?);
            self.count += 1;
        }
        Ok(self.open.as_mut().expect("it was opened"))
    }

    fn close(&mut self) -> ParquetResult<()> {
        let Some(file) = self.open.take().map(SerializedFileWriter::into_inner).transpose()? else { return Ok(()) };
        self.wait_for_sync()?;
        self.syncing = Some(thread::Builder::new().spawn(move || file.sync_all())?);
        Ok(())
    }

    fn wait_for_sync(&mut self) -> std::io::Result<()> {
        self.syncing.take().map_or(Ok(()), |thread| thread.join().expect("a sync does not panic"))
    }

    /// A map without polygons gets one file without rows.
    fn finish(mut self) -> ParquetResult<()> {
        if self.count == 0 {
            self.open()?;
        }
        self.close()?;
        Ok(self.wait_for_sync()?)
    }
}
