//! A file of everyday phrases for topics. The first row of each topic gets them as one keyword.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::sync::OnceLock;

use anyhow::{Context, Result, ensure};
use tpir_table::{LAY_PHRASES_PREFIX, Record, SearchHints};

pub(super) struct LayPhrases {
    /// By the result of [`fold_topic`].
    topics: BTreeMap<String, Topic>,
}

struct Topic {
    keyword: String,
    /// The key of the topic's first row. Several records with the same phrases would fill a reader's first screen.
    key: OnceLock<Vec<u8>>,
}

fn fold_topic(name: &str) -> String {
    name.trim().to_lowercase()
}

impl LayPhrases {
    pub fn read_file(path: &Path) -> Result<Self> {
        let parse_file = || Self::parse_toml(&fs::read_to_string(path)?);
        parse_file().with_context(|| format!("--lay-phrases {} is invalid", path.display()))
    }

    fn parse_toml(text: &str) -> Result<Self> {
        let mut topics = BTreeMap::new();
        for (name, phrases) in toml::from_str::<BTreeMap<String, Vec<String>>>(text)? {
            let keyword = format!("{LAY_PHRASES_PREFIX} {}", phrases.join(", "));
            let hints = SearchHints { keywords: vec![keyword.clone()], rank: 0 };
            hints.validate().with_context(|| format!("topic {name:?} has too many phrases"))?;
            let earlier_topic = topics.insert(fold_topic(&name), Topic { keyword, key: OnceLock::new() });
            ensure!(earlier_topic.is_none(), "topic {name:?} occurs twice, in different letter cases");
        }
        Ok(Self { topics })
    }

    /// The first call for each topic must be for its first row. The phrases replace any that the row has.
    pub fn add_keyword(&self, record: &mut Record, topic_name: &str) {
        if let Some(topic) = self.topics.get(&fold_topic(topic_name))
            && *topic.key.get_or_init(|| record.key.clone()) == record.key
        {
            record.hints.keywords.retain(|keyword| !keyword.starts_with(LAY_PHRASES_PREFIX));
            record.hints.keywords.push(topic.keyword.clone());
        }
    }

    /// Returns a warning if some topic has had no row.
    pub fn describe_unused_topics(&self) -> Option<String> {
        let mut unused_names = self.topics.iter().filter(|(_, topic)| topic.key.get().is_none()).map(|(name, _)| name);
        let first_name = unused_names.next()?;
        Some(format!(
            "{} of the {} topics of --lay-phrases, such as {first_name:?}, equal no row's title or --topic-field",
            1 + unused_names.count(),
            self.topics.len()
        ))
    }
}
