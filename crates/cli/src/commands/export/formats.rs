//! The files of an export: rows in key order, as JSON lines or Parquet.

use std::{
    borrow::Cow,
    cell::Cell,
    fs::File,
    io::{self, BufRead, BufReader, BufWriter, Read, Write},
    panic::{self, AssertUnwindSafe},
    path::Path,
    sync::{Arc, Once},
};

use anyhow::{Context, Result};
use clap::ValueEnum;
use ledgerline_layers::Row;
use parquet::{
    basic::Compression,
    column::writer::ColumnCloseResult,
    data_type::{ByteArray, ByteArrayType},
    file::{
        metadata::ParquetMetaDataReader,
        properties::{EnabledStatistics, WriterProperties},
        reader::SerializedFileReader,
        writer::SerializedFileWriter,
    },
    record::RowAccessor,
    schema::parser::parse_message_type,
};
use serde::{Deserialize, Serialize};

use crate::{
    escape::{Escaped, unescaped},
    files,
};

const SCHEMA: &str = "message rows { required binary key; required binary value; }";
const ROW_GROUP_BYTES: usize = 8 << 20;
const BUFFER_BYTES: usize = 1 << 20;
/// More than the longest row takes, with every byte escaped.
const LINE_BYTES_MAX: u64 = 1 << 20;
/// What a row takes in memory beyond its key and value.
const ROW_OVERHEAD_BYTES: usize = size_of::<Row>();

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Format {
    /// {"key": …, "value": …} on each line, in which \xNN stands for any byte
    Jsonl,
    /// The binary columns `key` and `value`
    Parquet,
}

#[derive(Serialize, Deserialize)]
struct Line<'a> {
    #[serde(borrow)]
    key: Cow<'a, str>,
    #[serde(borrow)]
    value: Cow<'a, str>,
}

/// The next rows, up to the one that brings them to `bytes`. None means that there are no more.
pub fn next_page(
    rows: &mut impl Iterator<Item = Result<Row>>,
    mut bytes: usize,
) -> Result<Vec<Row>> {
    let mut page = Vec::new();
    while bytes > 0
        && let Some((key, value)) = rows.next().transpose()?
    {
        bytes = bytes.saturating_sub(key.len() + value.len() + ROW_OVERHEAD_BYTES);
        page.push((key, value));
    }
    Ok(page)
}

impl Format {
    pub fn of_file(path: &Path) -> Option<Self> {
        Self::from_str(path.extension()?.to_str()?, true).ok()
    }

    pub fn extension(self) -> &'static str {
        if self == Self::Jsonl { "jsonl" } else { "parquet" }
    }

    pub fn write(self, file: &File, mut rows: impl Iterator<Item = Result<Row>>) -> Result<()> {
        if self == Self::Jsonl {
            let mut out = BufWriter::with_capacity(BUFFER_BYTES, file);
            for row in rows {
                let [key, value] = <[_; 2]>::from(row?).map(|it| Escaped(&it).unquoted().into());
                serde_json::to_writer(&mut out, &Line { key, value })?;
                out.write_all(b"\n")?;
            }
            return Ok(out.flush()?);
        }
        let mut writer = parquet_writer(file)?;
        while let page = next_page(&mut rows, ROW_GROUP_BYTES)?
            && !page.is_empty()
        {
            let cells =
                page.into_iter().map(|(key, value)| (ByteArray::from(key), ByteArray::from(value)));
            let ((keys, values), mut group): ((Vec<_>, Vec<_>), _) =
                (cells.unzip(), writer.next_row_group()?);
            for cells in [keys, values] {
                let mut column = group.next_column()?.expect("the schema has two columns");
                column.typed::<ByteArrayType>().write_batch(&cells, None, None)?;
                column.close()?;
            }
            group.close()?;
        }
        Ok(writer.close().map(drop)?)
    }

    pub fn read(self, file: File) -> Result<Box<dyn Iterator<Item = Result<Row>>>> {
        if self == Self::Parquet {
            let reader = without_panic(|| Ok(SerializedFileReader::new(file)?))?;
            let mut rows = reader.into_iter().with_batch_size(64).map(|row| {
                let row = row?;
                let cell = |column| anyhow::Ok(row.get_bytes(column)?.data().to_vec().into());
                anyhow::ensure!(row.len() == 2, "it has other columns than `key` and `value`");
                Ok((cell(0)?, cell(1)?))
            });
            let next = move || without_panic(|| rows.next().transpose()).transpose();
            return Ok(Box::new(std::iter::from_fn(next)));
        }
        let (mut file, mut text) = (BufReader::with_capacity(BUFFER_BYTES, file), String::new());
        let mut next = move || {
            text.clear();
            if file.by_ref().take(LINE_BYTES_MAX).read_line(&mut text)? == 0 {
                return anyhow::Ok(None);
            }
            let line = Some(files::without_mark(&text).trim()).filter(|line| !line.is_empty());
            Ok(Some(line.map(parse_line).transpose()?))
        };
        let lines = (1u64..)
            .map_while(move |line| next().with_context(|| format!("line {line}")).transpose());
        Ok(Box::new(lines.filter_map(Result::transpose)))
    }

    /// Writes the rows of all `parts` to one file, without decoding them.
    pub fn join(
        self,
        mut file: &File,
        mut parts: impl Iterator<Item = io::Result<File>>,
    ) -> Result<()> {
        if self == Self::Jsonl {
            return Ok(parts.try_for_each(|part| io::copy(&mut part?, &mut file).map(drop))?);
        }
        let mut writer = parquet_writer(file)?;
        for part in parts {
            let part = part?;
            for old in ParquetMetaDataReader::new().parse_and_finish(&part)?.row_groups() {
                let mut group = writer.next_row_group()?;
                for column in old.columns() {
                    let chunk = ColumnCloseResult {
                        bytes_written: column.compressed_size() as u64,
                        rows_written: old.num_rows() as u64,
                        metadata: column.clone(),
                        bloom_filter: None,
                        column_index: None,
                        offset_index: None,
                    };
                    group.append_column(&part, chunk)?;
                }
                group.close()?;
            }
        }
        Ok(writer.close().map(drop)?)
    }
}

fn parse_line(line: &str) -> Result<Row> {
    let Line { key, value } = serde_json::from_str(line)?;
    Ok((unescaped(&key)?.into(), unescaped(&value)?.into()))
}

/// The Parquet library panics at some damage. This makes that an error, and prints nothing.
fn without_panic<T>(read: impl FnOnce() -> Result<T>) -> Result<T> {
    thread_local!(static IS_READING: Cell<bool> = const { Cell::new(false) });
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let report = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            if !IS_READING.get() {
                report(panic);
            }
        }));
    });
    IS_READING.set(true);
    let outcome = panic::catch_unwind(AssertUnwindSafe(read));
    IS_READING.set(false);
    outcome.ok().context("it is not valid Parquet")?
}

fn parquet_writer(file: &File) -> Result<SerializedFileWriter<&File>> {
    let properties = WriterProperties::builder()
        .set_compression(Compression::SNAPPY)
        .set_dictionary_enabled(false)
        .set_column_statistics_enabled("value".into(), EnabledStatistics::None);
    Ok(SerializedFileWriter::new(
        file,
        Arc::new(parse_message_type(SCHEMA)?),
        properties.build().into(),
    )?)
}
