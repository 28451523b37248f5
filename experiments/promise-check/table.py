"""The initial records, and the classes of keys and terms whose traffic must look alike."""

import random
import string
from typing import Any

# No request, log or metric may contain this part of most keys and terms.
CANARY = "quokka"
RECORD_COUNT = 6000
# Each editor keeps its marker word in the title of exactly one record, which it moves atomically.
MARKER_WORDS = ("aardvark", "barracuda", "chinchilla")
EDITED_KEY_COUNT = 8
KEYS = {
    "one-byte value": f"{CANARY}/small",
    "incompressible value": f"{CANARY}/random",
    "compressible value": f"{CANARY}/repeated",
    "absent": f"{CANARY}/absent",
    "256-byte key": f"{CANARY}/".ljust(256, "k"),
}
TERMS = {
    "frequent word": "treatment",
    "one title": f"{CANARY} fever",
    "no match": "xqzjvw",
    "misspelled": "traetment of diabetis symptons",
    "long": " ".join(f"{CANARY}{letter} treatment children" for letter in string.ascii_lowercase),
}
TITLE_WORDS = ("treatment", "symptoms", "diabetes", "children", "causes", "clinic", "infection", "pain")


def generate_text(generator: random.Random, byte_count: int) -> str:
    return "".join(generator.choices(string.ascii_letters + string.digits, k=byte_count))


def get_edited_key(editor_index: int, key_index: int) -> str:
    return f"edited/{editor_index}/{key_index}"


def generate_records() -> list[dict[str, Any]]:
    generator = random.Random(0)
    words = [
        "".join(generator.choice("bdfgklmnprst") + generator.choice("aeiou") for _ in range(4)) for _ in range(3000)
    ]
    records = [
        {
            "key": f"guide/{index}",
            "title": " ".join([*generator.sample(TITLE_WORDS, 2), *generator.sample(words, 2), f"no{index}"]),
            "value": " ".join(generator.choices(words, k=generator.randint(5, 300))),
        }
        for index in range(RECORD_COUNT)
    ]
    values = {
        "one-byte value": "v",
        "incompressible value": generate_text(generator, 4096),
        "compressible value": "ab" * 2048,
        "256-byte key": generate_text(generator, 500),
    }
    titles = (f"{CANARY} {word}" for word in ("fever", "rash", "cough", "bite"))
    records += [{"key": KEYS[name], "title": next(titles), "value": value} for name, value in values.items()]
    return records + [{"key": f"marker/{word}/0", "title": f"{word} r0", "value": "v"} for word in MARKER_WORDS]
