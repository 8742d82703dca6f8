"""Names a device's topics after its key, and finds the key again."""
from urllib.parse import quote, unquote


def fits_topic(letter: str) -> bool:
    """MQTT forbids control characters and non-characters, and gives three others a meaning."""
    code = ord(letter)
    is_control = code < 0x20 or 0x7F <= code <= 0x9F
    is_non_character = 0xFDD0 <= code <= 0xFDEF or code & 0xFFFE == 0xFFFE
    return not (is_control or is_non_character or letter in "/+#")


def topic_of(key: str, leaf: str) -> str:
    """A key that no topic can hold is percent-encoded. It goes one level down, where it meets no other key."""
    return f"devices/{key}/{leaf}" if all(map(fits_topic, key)) else f"devices/%/{quote(key, safe='')}/{leaf}"


def topics_of_all(leaf: str) -> list[str]:
    return [f"devices/+/{leaf}", f"devices/%/+/{leaf}"]


def key_in(topic: str) -> str:
    levels = topic.split("/")
    if not (key := levels[1] if len(levels) == 3 else unquote(levels[2], errors="strict")):
        raise ValueError("the topic names no device")
    return key
