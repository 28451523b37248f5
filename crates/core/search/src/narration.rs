//! The English words with which a sentence says who has a complaint, since when and how sure they are. A table of guides
//! has few of them, so by rarity alone they would take the lookups of the words that name the complaint.

use crate::token::Token;

/// Sorted, and as folded tokens. Stop words are not repeated.
#[rustfmt::skip]
const NARRATIVE_WORDS: &[&str] = &[
    "actually", "after", "afternoon", "again", "ago", "all", "almost", "along", "already", "always", "another",
    "anymore", "anyone", "anything", "arent", "around", "away", "bad", "badly", "because", "before", "best", "both",
    "boy", "brother", "came", "cannot", "come", "comes", "coming", "constantly", "couldnt", "dad", "daughter", "day",
    "days", "didnt", "doing", "done", "during", "either", "else", "even", "ever", "every", "everybody", "everyone",
    "everything", "father", "feel", "feeling", "feels", "felt", "few", "found", "friend", "girl", "go", "goes", "going",
    "gone", "gotten", "gran", "grandad", "grandma", "grandpa", "guy", "hadnt", "happen", "happened", "happening",
    "happens", "hasnt", "havent", "hed", "help", "here", "hes", "hour", "hours", "husband", "id", "isnt", "just",
    "keep", "keeping", "keeps", "kept", "kind", "know", "last", "lately", "let", "like", "little", "look", "looked",
    "looking", "looks", "lot", "lots", "made", "make", "makes", "making", "man", "many", "maybe", "minute", "minutes",
    "mom", "month", "months", "more", "mother", "mum", "need", "needs", "neighbor", "neighbour", "never", "normal",
    "now", "off", "ok", "okay", "old", "once", "one", "onto", "other", "others", "out", "over", "own", "please",
    "pretty", "put", "quite", "really", "recently", "roommate", "said", "same", "say", "says", "seem", "seems",
    "several", "shes", "shouldnt", "since", "sister", "somebody", "sometimes", "son", "soon", "sort", "start",
    "started", "starting", "starts", "still", "stuff", "sure", "take", "takes", "taking", "tell", "themselves",
    "theres", "theyre", "thing", "things", "think", "thinking", "thinks", "thought", "three", "through", "till", "time",
    "times", "today", "told", "tonight", "tried", "try", "trying", "two", "until", "up", "us", "want", "wanted",
    "wants", "wasnt", "way", "week", "weeks", "weird", "went", "whenever", "whole", "wife", "woman", "wouldnt", "year",
    "years", "yesterday", "yet",
];

/// Returns whether the content token at `index` is such a word, or the number before one, as in "2 weeks".
pub(crate) fn is_narrative(content_tokens: &[&Token], index: usize) -> bool {
    let is_listed = |index: usize| {
        content_tokens.get(index).is_some_and(|token| NARRATIVE_WORDS.binary_search(&&*token.text).is_ok())
    };
    let token = content_tokens[index];
    is_listed(index) || (token.is_number() && token.text.len() <= 2 && is_listed(index + 1))
}

pub(crate) fn is_personal_pronoun(token: &Token) -> bool {
    token.is_stop_word && matches!(&*token.text, "i" | "im" | "ive" | "me" | "my" | "he" | "his" | "she" | "her" | "we")
}

#[cfg(test)]
mod tests {
    #[test]
    fn narrative_words_are_sorted() {
        assert!(super::NARRATIVE_WORDS.is_sorted());
    }
}
