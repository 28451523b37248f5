//! `${NAME}` in the strings of a TOML document.

use std::ops::Range;

use serde::de::{DeserializeOwned, IntoDeserializer};
use toml::Spanned;
use toml::de::{DeTable, DeValue};

/// Returns the value of an environment variable, or `None` if it is unset.
pub(crate) type ReadVariable<'a> = &'a dyn Fn(&str) -> Option<String>;

/// Replaces every reference in `table`. An error has the span of the string that caused it.
pub(crate) fn expand_table(table: &mut DeTable, read_variable: ReadVariable) -> Result<(), Spanned<String>> {
    table.iter_mut().try_for_each(|(_, value)| expand_value(value, read_variable))
}

fn expand_value(value: &mut Spanned<DeValue>, read_variable: ReadVariable) -> Result<(), Spanned<String>> {
    let span = value.span();
    match value.get_mut() {
        DeValue::Table(table) => expand_table(table, read_variable),
        DeValue::Array(array) => array.iter_mut().try_for_each(|element| expand_value(element, read_variable)),
        DeValue::String(text) => {
            let expanded = expand_text(text, read_variable).map_err(|message| Spanned::new(span, message))?;
            let is_single_reference = text.starts_with("${") && text.find('}') == Some(text.len() - 1);
            let typed_value = is_single_reference.then(|| parse_value(&expanded)).flatten();
            // A number or a Boolean may be meant as text, so `deserialize_settings` decides.
            *value.get_mut() =
                typed_value.filter(|value| !is_scalar(value)).unwrap_or(DeValue::String(expanded.into()));
            Ok(())
        }
        _ => Ok(()),
    }
}

fn expand_text(mut text: &str, read_variable: ReadVariable) -> Result<String, String> {
    let mut expanded = String::new();
    while let Some((prefix, reference)) = text.split_once("${") {
        let (name, suffix) = reference.split_once('}').ok_or("`${` lacks its closing `}`")?;
        let value = read_variable(name).filter(|value| !value.is_empty());
        expanded += prefix;
        expanded += &value.ok_or_else(|| format!("the environment variable {name} is unset or empty"))?;
        text = suffix;
    }
    Ok(expanded + text)
}

/// Deserialises `document`, in which a setting that is a number or a Boolean may be written as a string.
///
/// Only `T` knows the types, so each string that it rejects for its type is converted, and the document is read again.
pub(crate) fn deserialize_settings<T: DeserializeOwned>(mut document: Spanned<DeValue>) -> Result<T, toml::de::Error> {
    loop {
        match T::deserialize(document.clone().into_deserializer()) {
            Err(error)
                if error.message().starts_with("invalid type: string")
                    && error.span().is_some_and(|span| convert_string(&mut document, &span)) => {}
            result => return result,
        }
    }
}

/// Returns whether `value` had a string at `span` that is now a number or a Boolean.
fn convert_string(value: &mut Spanned<DeValue>, span: &Range<usize>) -> bool {
    let is_at_span = value.span() == *span;
    match value.get_mut() {
        DeValue::Table(table) => table.iter_mut().any(|(_, value)| convert_string(value, span)),
        DeValue::Array(array) => array.iter_mut().any(|element| convert_string(element, span)),
        DeValue::String(text) if is_at_span => {
            parse_value(text).filter(is_scalar).map(|scalar| *value.get_mut() = scalar).is_some()
        }
        _ => false,
    }
}

fn is_scalar(value: &DeValue) -> bool {
    value.is_integer() || value.is_float() || value.is_bool()
}

/// Returns `None` unless `text` is a TOML value. No setting is a date, so `2027-01-10` stays a string.
fn parse_value(text: &str) -> Option<DeValue<'static>> {
    // A parsed value borrows its text. A process loads few files, so the leak is bounded.
    let value = DeValue::parse(text.to_owned().leak()).ok()?.into_inner();
    (!value.is_datetime()).then_some(value)
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    fn expand_document(text: &str) -> Result<toml::Table, String> {
        let variables = [
            ("HOST", "10.0.0.7"),
            ("COUNT", "4"),
            ("LIST", r#"["a", "b"]"#),
            ("QUOTED", r#""4""#),
            ("HOSTILE", "a\"\nb = \"${HOST}"),
            ("EMPTY", ""),
        ];
        let read_variable = |name: &str| Some(variables.iter().find(|variable| variable.0 == name)?.1.into());
        let mut table = DeTable::parse(text).unwrap();
        expand_table(table.get_mut(), &read_variable).map_err(Spanned::into_inner)?;
        Ok(toml::Table::deserialize(toml::Deserializer::from(table)).unwrap())
    }

    #[test]
    fn a_single_reference_may_be_an_array_and_any_other_is_text() {
        for (text, expected) in [
            (r#"a.b = ["${HOST}:${COUNT}", "${HOST}"]"#, r#"a.b = ["10.0.0.7:4", "10.0.0.7"]"#),
            (r#"a = ["${COUNT}", "${COUNT}${COUNT}", "${QUOTED}", "${LIST}"]"#, r#"a = ["4", "44", "4", ["a", "b"]]"#),
            (r#"a = "${HOSTILE}""#, r#"a = "a\"\nb = \"${HOST}""#),
            (r#"a = "$HOST" # ${UNSET}"#, r#"a = "$HOST""#),
        ] {
            assert_eq!(expand_document(text), Ok(expected.parse().unwrap()));
        }
    }

    #[test]
    fn a_string_gets_the_type_of_its_setting() {
        let parse = |text| {
            deserialize_settings::<(String, Option<u8>, Vec<bool>, f64)>(DeValue::parse(text).unwrap())
                .map_err(|error| error.message().to_owned())
        };
        assert_eq!(
            parse("['0x10', '0x10', ['true', false], '1.5']"),
            Ok(("0x10".into(), Some(16), vec![true, false], 1.5))
        );
        assert_eq!(parse("['a', 'many', [], 1]"), Err("invalid type: string \"many\", expected u8".into()));
        assert_eq!(parse("['a', '256', [], 1]"), Err("invalid value: integer `256`, expected u8".into()));
    }

    #[test]
    fn an_unset_empty_or_unclosed_reference_is_an_error() {
        for (reference, expected) in [("${UNSET}", "UNSET is unset"), ("${EMPTY}", "EMPTY is"), ("${HOST", "closing")] {
            let error = expand_document(&format!("a = '{reference}:1'")).unwrap_err();
            assert!(error.contains(expected), "{error}");
        }
    }
}
