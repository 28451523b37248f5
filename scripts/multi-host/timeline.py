"""The phases of a scenario's load, in seconds from its start: warm-up, baseline, event and recovery."""

from dataclasses import dataclass

WARMUP_SECONDS, BASELINE_SECONDS, RECOVERY_SECONDS = 5, 5, 15
PEAK_SEARCH_FACTORS = (0.5, 0.7, 0.85, 1, 1.15, 1.3, 1.6, 2)


@dataclass(frozen=True)
class Timeline:
    event_seconds: int
    event_start: int = WARMUP_SECONDS + BASELINE_SECONDS

    @property
    def event_end(self) -> int:
        return self.event_start + self.event_seconds

    @property
    def end(self) -> int:
        return self.event_end + RECOVERY_SECONDS

    @property
    def event(self) -> range:
        return range(self.event_start, self.event_end)

    @property
    def measured(self) -> range:
        return range(WARMUP_SECONDS, self.end)

    @property
    def until_search_peak(self) -> range:
        return range(WARMUP_SECONDS, self.list_search_stages()[PEAK_SEARCH_FACTORS.index(1)].stop)

    def list_search_stages(self) -> list[range]:
        stage_count = len(PEAK_SEARCH_FACTORS)
        bounds = [self.event_start + index * self.event_seconds // stage_count for index in range(stage_count + 1)]
        return [range(bounds[index], bounds[index + 1]) for index in range(stage_count)]
