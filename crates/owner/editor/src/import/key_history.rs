//! Reads the history of many keys.

use futures::{Stream, StreamExt, TryStreamExt, stream};
use tpir_protocol::edit::{MAX_OPERATION_COUNT, UserRecord};
use tpir_protocol::history::{LaterEditsReply, LaterEditsRequest};
use tpir_protocol::provenance::{ProvenanceReply, ProvenanceRequest};

use crate::{ApiClient, ApiError};

pub(super) const CONCURRENT_KEY_COUNT: usize = 64;
pub(super) const CONCURRENT_PAGE_COUNT: usize = 4;

/// Sends `request` for any number of `keys`, at least once. The result has one edit for each key, sorted.
pub(super) async fn find_later_edits(
    client: &ApiClient,
    keys: &[&str],
    request: LaterEditsRequest,
) -> Result<LaterEditsReply, ApiError> {
    let pages = keys.chunks(MAX_OPERATION_COUNT).chain(keys.is_empty().then_some(keys));
    let find_page = async |(page_index, keys): (usize, &[&str])| {
        let include_deleted_keys = request.include_deleted_keys && page_index == 0;
        let keys = keys.iter().map(|&key| key.to_owned()).collect();
        let mut request = LaterEditsRequest { keys, include_deleted_keys, start_key: Some(String::new()), ..request };
        let mut reply = client.find_later_edits(&request).await?;
        while reply.next_start_key.is_some() {
            request.start_key = reply.next_start_key;
            let page = client.find_later_edits(&request).await?;
            reply.later_edits.extend(page.later_edits);
            reply.gaps.extend(page.gaps);
            reply.next_start_key = page.next_start_key;
        }
        Ok::<_, ApiError>(reply)
    };
    let mut replies = stream::iter(pages.enumerate()).map(find_page).buffer_unordered(CONCURRENT_PAGE_COUNT);
    let mut result = LaterEditsReply::default();
    while let Some(reply) = replies.try_next().await? {
        result.later_edits.extend(reply.later_edits);
        result.gaps.extend(reply.gaps);
        result.partial_revert = result.partial_revert.or(reply.partial_revert);
    }
    result.later_edits.sort_unstable_by(|left, right| left.key.cmp(&right.key));
    result.later_edits.dedup_by(|left, right| left.key == right.key);
    result.gaps.sort_unstable_by_key(|gap| gap.before_version);
    result.gaps.dedup();
    Ok(result)
}

/// Returns the replies that together cover `keys`, of which there are at most [`MAX_OPERATION_COUNT`].
pub(super) fn read_provenance<'a>(
    client: &'a ApiClient,
    keys: &'a [&str],
    request: ProvenanceRequest,
) -> impl Stream<Item = Result<ProvenanceReply, ApiError>> + Unpin + use<'a> {
    let keys = keys.iter().map(|&key| key.to_owned()).collect();
    let read_page = move |mut request: ProvenanceRequest| async move {
        if request.keys.is_empty() {
            return Ok(None);
        }
        let reply = client.read_provenance(&request).await?;
        request.keys.drain(..reply.key_count.min(request.keys.len()));
        Ok(Some((reply, request)))
    };
    Box::pin(stream::try_unfold(ProvenanceRequest { keys, ..request }, read_page))
}

/// Returns whether the value, the title, the keywords and the rank differ.
pub(super) fn compare_fields(left: Option<&UserRecord>, right: Option<&UserRecord>) -> [bool; 4] {
    let (Some(left), Some(right)) = (left, right) else { return [left.is_some() != right.is_some(); 4] };
    [left.value != right.value, left.title != right.title, left.keywords != right.keywords, left.rank != right.rank]
}
