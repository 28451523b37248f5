//! The history file: JSON Lines, compressed with gzip if the file name ends in `.gz`.

use std::borrow::Cow;
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Read, Write};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use serde::{Deserialize, Serialize};

use super::{Audit, Digest, Edit, Header, History, Interval, Lookup, Retry, Usage};

const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Line<'a> {
    HistoryFormat(u32),
    Header(Cow<'a, Header>),
    Initial { key: Cow<'a, str>, content: Digest },
    Imported { key: Cow<'a, str>, content: Digest },
    Lookup(Cow<'a, Lookup>),
    Edit(Cow<'a, Edit>),
    Retry(Cow<'a, Retry>),
    Audit(Cow<'a, Audit>),
    Usage(Usage),
    Available(Interval),
    End {},
}

impl History {
    pub fn save(&self, path: &Path) -> Result<()> {
        let write_file = || -> Result<()> {
            let file = File::create(path)?;
            if !is_compressed(path) {
                return self.write_lines(file);
            }
            let mut encoder = GzEncoder::new(file, Compression::default());
            self.write_lines(&mut encoder)?;
            Ok(encoder.try_finish()?)
        };
        write_file().with_context(|| format!("cannot write history {}", path.display()))
    }

    pub fn load(path: &Path) -> Result<Self> {
        let read_file = || {
            let file = File::open(path)?;
            if is_compressed(path) { Self::read_lines(GzDecoder::new(file)) } else { Self::read_lines(file) }
        };
        read_file().with_context(|| format!("cannot read history {}", path.display()))
    }

    fn write_lines(&self, writer: impl Write) -> Result<()> {
        let lines = [Line::HistoryFormat(FORMAT_VERSION), Line::Header(Cow::Borrowed(&self.header))]
            .into_iter()
            .chain(self.initial_contents.iter().map(|(key, &content)| Line::Initial { key: key.into(), content }))
            .chain(self.imported_contents.iter().map(|(key, &content)| Line::Imported { key: key.into(), content }))
            .chain(self.lookups.iter().map(Cow::Borrowed).map(Line::Lookup))
            .chain(self.edits.iter().map(Cow::Borrowed).map(Line::Edit))
            .chain(self.retries.iter().map(Cow::Borrowed).map(Line::Retry))
            .chain(self.audits.iter().map(Cow::Borrowed).map(Line::Audit))
            .chain(self.usage.iter().copied().map(Line::Usage))
            .chain(self.available_intervals.iter().copied().map(Line::Available))
            .chain([Line::End {}]);
        let mut writer = BufWriter::new(writer);
        for line in lines {
            serde_json::to_writer(&mut writer, &line)?;
            writer.write_all(b"\n")?;
        }
        Ok(writer.flush()?)
    }

    fn read_lines(reader: impl Read) -> Result<Self> {
        let mut lines = BufReader::new(reader).lines().zip(1u64..).map(|(text, line_number)| -> Result<Line> {
            serde_json::from_str(&text?).with_context(|| format!("line {line_number} is not a history entry"))
        });
        let Some(Line::HistoryFormat(version)) = lines.next().transpose()? else {
            bail!("line 1 must be history_format");
        };
        ensure!(version == FORMAT_VERSION, "history_format is {version}; this release supports {FORMAT_VERSION}");
        let Some(Line::Header(header)) = lines.next().transpose()? else { bail!("line 2 must be the header") };
        let mut history = Self { header: header.into_owned(), ..Self::default() };
        while let Some(line) = lines.next() {
            match line? {
                Line::HistoryFormat(_) | Line::Header(_) => bail!("the file has a second header"),
                Line::Initial { key, content } => history.initial_contents.extend([(key.into_owned(), content)]),
                Line::Imported { key, content } => history.imported_contents.extend([(key.into_owned(), content)]),
                Line::Lookup(lookup) => history.lookups.push(lookup.into_owned()),
                Line::Edit(edit) => history.edits.push(edit.into_owned()),
                Line::Retry(retry) => history.retries.push(retry.into_owned()),
                Line::Audit(audit) => history.audits.push(audit.into_owned()),
                Line::Usage(usage) => history.usage.push(usage),
                Line::Available(interval) => history.available_intervals.push(interval),
                Line::End {} => {
                    ensure!(lines.next().is_none(), "the file continues after its end entry");
                    return Ok(history);
                }
            }
        }
        bail!("the file is truncated: it has no end entry")
    }
}

fn is_compressed(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == "gz")
}
