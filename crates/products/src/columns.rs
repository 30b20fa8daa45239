//! A table of polygons as one row group of GeoParquet 1.1, which any thread compresses.

use std::collections::BTreeMap;
use std::io::Write;
use std::sync::Arc;

use bytes::Bytes;
use parquet::basic::{Compression, ZstdLevel};
use parquet::column::writer::{ColumnCloseResult, get_column_writer, get_typed_column_writer};
use parquet::data_type::{ByteArray, ByteArrayType, DataType, DoubleType, Int32Type, Int64Type};
use parquet::errors::Result as ParquetResult;
use parquet::file::metadata::{
    ColumnChunkMetaData, KeyValue, ParquetMetaDataOptions, ParquetMetaDataReader, RowGroupMetaData,
};
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::writer::{SerializedFileWriter, SerializedPageWriter, TrackedWrite};
use parquet::schema::parser::parse_message_type;
use parquet::schema::types::{ColumnPath, SchemaDescriptor};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::ground::Ground;
use crate::outlines::Table;

/// Two columns that show one of the codes in a key.
#[derive(Clone, Serialize, Deserialize)]
pub struct ClassField {
    /// What comes before `value` and `class` in their names.
    pub prefix: String,
    /// The bits of the key below this code.
    pub shift: u32,
    /// The name of each class. Any other is called by its code.
    pub names: BTreeMap<u16, String>,
}

/// What all files have in common.
pub(crate) struct Layout<'a> {
    pub fields: &'a [ClassField],
    has_hectares: bool,
    schema: SchemaDescriptor,
    properties: Arc<WriterProperties>,
}

/// The compressed columns of one table.
pub(crate) type RowGroup = Vec<(Bytes, ColumnCloseResult)>;

impl Layout<'_> {
    pub fn new<'a>(fields: &'a [ClassField], ground: Ground, crs: &Value) -> Layout<'a> {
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
        Layout {
            fields,
            has_hectares: !matches!(ground, Ground::Unknown),
            schema,
            properties: properties.build().into(),
        }
    }

    pub fn writer<W: Write + Send>(&self, file: W) -> ParquetResult<SerializedFileWriter<W>> {
        SerializedFileWriter::new(file, self.schema.root_schema_ptr(), self.properties.clone())
    }

    pub fn encode(&self, table: Table) -> ParquetResult<RowGroup> {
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
        // A footer that is read loses some obsolete fields. So each row group is read once, as those of a fleet are.
        let mut file = self.writer(Vec::new())?;
        append(&mut file, group)?;
        Ok(row_groups(&file.into_inner()?.into())?.remove(0))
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

pub(crate) fn append<W: Write + Send>(file: &mut SerializedFileWriter<W>, group: RowGroup) -> ParquetResult<()> {
    let mut rows = file.next_row_group()?;
    group.into_iter().try_for_each(|(bytes, closed)| rows.append_column(&bytes, closed))?;
    rows.close().map(drop)
}

/// Those that were [appended](append) to a file. Nothing is decompressed.
pub(crate) fn row_groups(file: &Bytes) -> ParquetResult<Vec<RowGroup>> {
    let options = ParquetMetaDataOptions::new().with_encoding_stats_as_mask(false);
    let footer = ParquetMetaDataReader::new().with_metadata_options(Some(options)).parse_and_finish(file)?;
    let columns = |group: &RowGroupMetaData| {
        let closed = |column: &ColumnChunkMetaData| ColumnCloseResult {
            bytes_written: column.compressed_size() as u64,
            rows_written: group.num_rows() as u64,
            metadata: column.clone(),
            bloom_filter: None,
            column_index: None,
            offset_index: None,
        };
        group.columns().iter().map(|column| (file.clone(), closed(column))).collect()
    };
    Ok(footer.row_groups().iter().map(columns).collect())
}
