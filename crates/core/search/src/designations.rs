//! Typed stop words and detached signs. Most mean nothing, so they only move up a title that has them in the same place.

use crate::connectors::{follow_same_word, has_dose_hyphen};
use crate::query::MAX_COMPARED_TOKEN_COUNT;
use crate::text::is_stop_word;
use crate::token::{Token, parse_sign_word};

/// A token with those before and after it.
#[derive(Clone, Copy)]
struct Context<'a> {
    preceding: &'a [Token],
    token: &'a Token,
    following: &'a [Token],
}

fn list_contexts(tokens: &[Token]) -> impl Iterator<Item = Context<'_>> {
    tokens.iter().enumerate().map(|(index, token)| Context {
        preceding: &tokens[..index],
        token,
        following: &tokens[index + 1..],
    })
}

fn have_same_text(token: Option<&Token>, other: Option<&Token>) -> bool {
    token.zip(other).is_some_and(|(token, other)| token.text == other.text)
}

/// Counts, up to three, the stop words, detached signs and dashes of `typed` that have a meaning in `title`.
pub(crate) fn count_designations(typed: &[Token], title: &[Token]) -> u8 {
    let is_designated = |&context: &Context| {
        let is_stop_word = is_stop_word(&context.token.text);
        if context.token.leading_sign == Some('-') {
            return title.iter().any(|other| has_same_dash(context.token, other));
        }
        (is_stop_word || context.token.detached_sign.is_some())
            && list_contexts(title)
                .any(|other| has_same_sign(context, other) || (is_stop_word && has_same_name(context, other)))
    };
    list_contexts(typed).take(MAX_COMPARED_TOKEN_COUNT).filter(is_designated).take(3).count() as u8
}

/// A dash that joins a number to a word may be a hyphen, whereas one after a space is a minus sign.
fn has_same_dash(token: &Token, other: &Token) -> bool {
    token.text == other.text
        && token.has_same_signs(other)
        && token.follows_hyphen == other.follows_hyphen
        && (!token.follows_hyphen || (follow_same_word(token, other) && !has_dose_hyphen(token)))
}

/// Returns whether `title` has a stop word as an acronym, or as a capital letter beside the same word: "hepatitis a".
fn has_same_name(typed: Context, title: Context) -> bool {
    let follows_same_word = have_same_text(typed.preceding.last(), title.preceding.last());
    match &*typed.token.text {
        text if text != title.token.text => text == "i" && title.token.text == "1" && follows_same_word,
        text if text.len() > 1 => !title.token.is_stop_word,
        _ => {
            // After a stop word, a lowercase "a" is the article unless the title goes on as the whole term does.
            let may_be_article =
                !typed.token.is_uppercase && typed.preceding.last().is_some_and(|word| word.is_stop_word);
            let compared_count = if may_be_article { typed.following.len().max(1) } else { 1 };
            let precedes_same_word =
                (0..compared_count).all(|index| have_same_text(typed.following.get(index), title.following.get(index)));
            let sign = typed.token.get_sign().or(typed.token.detached_sign).or(typed.token.named_sign);
            let has_other_sign =
                sign.zip(title.token.get_sign().or(title.token.later_sign)).is_some_and(|(left, right)| left != right);
            title.token.is_uppercase && !has_other_sign && (follows_same_word || precedes_same_word)
        }
    }
}

/// Returns whether `title` has the token with its detached sign attached, or named, between the same words. Thus
/// "freezer - 20" prefers "Freezer at -20", but "insulin - 10" does not prefer "Insulin correction -10".
fn has_same_sign(typed: Context, title: Context) -> bool {
    let (token, other) = (typed.token, title.token);
    let sign = token.detached_sign.or(token.named_sign.filter(|_| token.is_stop_word));
    if sign.is_none() || token.text != other.text {
        false
    } else if token.is_number() {
        let [previous, other_previous] =
            [typed, title].map(|context| context.preceding.iter().rfind(|word| !word.is_stop_word));
        other.leading_sign == sign && have_same_text(previous, other_previous)
    } else if other.get_sign().is_some() || token.detached_sign.is_none() {
        other.get_sign() == sign
    } else {
        let next = typed.following.iter().find(|word| !word.is_stop_word);
        let other_next =
            title.following.iter().find(|word| !word.is_stop_word && parse_sign_word(&word.text).is_none());
        other.named_sign == sign && have_same_text(next, other_next)
    }
}
