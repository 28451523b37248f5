//! The decoder of streamed JSON Lines replies.

use std::io;
use std::marker::PhantomData;

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use http_body_util::BodyDataStream;
use serde::de::DeserializeOwned;
use tokio_util::codec::{FramedRead, LinesCodec, LinesCodecError};
use tokio_util::io::StreamReader;
use tpir_protocol::edit::StreamLine;
use tpir_transport::ReplyBody;

use super::{ApiError, MAX_REPLY_BYTES, parse_json};

/// All user records of one version, in row order.
pub struct RecordStream<T> {
    pub version: u64,
    lines: BoxStream<'static, Result<String, LinesCodecError>>,
    record_count: u64,
    is_complete: bool,
    record_type: PhantomData<T>,
}

impl<T: DeserializeOwned> RecordStream<T> {
    pub(super) async fn open(body: ReplyBody) -> Result<Self, ApiError> {
        let reader = StreamReader::new(BodyDataStream::new(body).map_err(io::Error::other));
        let lines = FramedRead::new(reader, LinesCodec::new_with_max_length(MAX_REPLY_BYTES)).boxed();
        let mut stream = Self { version: 0, lines, record_count: 0, is_complete: false, record_type: PhantomData };
        match stream.read_line().await? {
            StreamLine::Start { version } => Ok(Self { version, ..stream }),
            _ => Err(ApiError::Unavailable("the stream has no start line".into())),
        }
    }

    /// Returns `None` after the last record. A truncated stream is an error.
    pub async fn next(&mut self) -> Result<Option<T>, ApiError> {
        if self.is_complete {
            return Ok(None);
        }
        match self.read_line().await? {
            StreamLine::Record(record) => {
                self.record_count += 1;
                Ok(Some(record))
            }
            StreamLine::End { record_count } if record_count == self.record_count => {
                self.is_complete = true;
                Ok(None)
            }
            _ => Err(ApiError::Unavailable(format!("unexpected line after {} records", self.record_count))),
        }
    }

    async fn read_line(&mut self) -> Result<StreamLine<T>, ApiError> {
        let reason = match self.lines.next().await {
            Some(Ok(line)) => return parse_json(line.as_bytes()),
            Some(Err(error)) => error.to_string(),
            None => "the end line is missing".into(),
        };
        Err(ApiError::Unavailable(format!("the stream stopped after {} records: {reason}", self.record_count)))
    }
}
