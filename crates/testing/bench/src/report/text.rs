//! The report as text for a terminal.

use std::fmt::{Display, Formatter, Result};

use super::summary::MAX_START_DELAY_MS;
use super::{ClassSummary, Percentiles, Report, Summary};
use crate::check::Verdict;

impl Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        for entry in &self.timeline {
            let (start, lookups, refused) = (entry.start_seconds, entry.lookups, entry.refused);
            writeln!(formatter, "{start:>7.1} s {lookups:>8} lookups {refused:>7} refused  {}", entry.latency)?;
        }
        for window in &self.windows {
            writeln!(formatter, "{}: {}", window.name, window.summary)?;
        }
        writeln!(formatter, "total: {}", self.summary)?;
        for (reason, count) in &self.refusal_reasons {
            writeln!(formatter, "{count} refused: {reason}")?;
        }
        self.verdict.fmt(formatter)
    }
}

impl Display for Verdict {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        let Self {
            checked,
            unchecked,
            audited,
            wrong,
            stale,
            lost,
            backward,
            applied_twice,
            refused_while_available,
            examples,
        } = self;
        write!(
            formatter,
            "{checked} answers checked, {unchecked} unchecked, {audited} keys audited: {wrong} wrong, {stale} stale, \
             {lost} lost, {backward} backward, {applied_twice} applied twice, \
             {refused_while_available} refused while available"
        )?;
        examples.iter().try_for_each(|example| write!(formatter, "\n  {example}"))
    }
}

impl Display for Summary {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        let Self { seconds, refused, offered_per_second, lookups_per_second, bytes_up, bytes_down, edits, .. } = self;
        writeln!(
            formatter,
            "{lookups_per_second:.1} lookups/s of {offered_per_second:.1} offered for {seconds:.1} s, {refused} refused"
        )?;
        writeln!(formatter, "  latency          {}", self.latency)?;
        writeln!(formatter, "  warm             {}", self.warm)?;
        writeln!(formatter, "  cold             {}", self.cold)?;
        writeln!(formatter, "  refusal latency  {}", self.refusal_latency)?;
        writeln!(formatter, "  start delay      {}", self.start_delay)?;
        match &self.late_generators[..] {
            [] => write!(formatter, "  generators       all on time")?,
            indices => write!(
                formatter,
                "  generators       {indices:?} were over {MAX_START_DELAY_MS} ms late at p99, so the figures are invalid"
            )?,
        }
        writeln!(formatter, "; at most {} cores stolen from one", self.max_generator_stolen_cores)?;
        writeln!(
            formatter,
            "  per lookup       {bytes_up} B up, {bytes_down} B down, {} attempts, {} direct queries, {} ms of generator CPU",
            self.attempts_per_lookup, self.direct_queries_per_lookup, self.generator_cpu_ms_per_lookup
        )?;
        writeln!(
            formatter,
            "  edits            {} acknowledged, {} rejected, {} unknown",
            edits.acknowledged, edits.rejected, edits.unknown
        )?;
        writeln!(formatter, "  acknowledgment   {}", edits.acknowledgment)?;
        writeln!(formatter, "  visibility       {}", edits.visibility)
    }
}

impl Display for ClassSummary {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        write!(formatter, "{}; {} lookups", self.latency, self.lookups)?;
        match self.bytes_up.zip(self.bytes_down) {
            Some((bytes_up, bytes_down)) => write!(formatter, ", {bytes_up} B up, {bytes_down} B down"),
            None => Ok(()),
        }
    }
}

impl Display for Percentiles {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        match [self.p50_ms, self.p95_ms, self.p99_ms, self.p999_ms, self.max_ms] {
            [Some(p50), Some(p95), Some(p99), Some(p999), Some(max)] => {
                write!(formatter, "p50 {p50:.1}, p95 {p95:.1}, p99 {p99:.1}, p99.9 {p999:.1}, max {max:.1} ms")
            }
            _ => formatter.write_str("no samples"),
        }
    }
}
