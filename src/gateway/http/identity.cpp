#include "gateway/http/identity.hpp"

#include <algorithm>
#include <charconv>
#include <iomanip>
#include <sstream>

#include "gateway/refusal.hpp"
#include "module/schema/json_reader.hpp"

namespace tandem::gateway {
namespace {

using schema::JsonKind;
using schema::JsonReader;

// Tools that hold every number as a float write 7 as 7.0.
std::string_view without_idle_zeros(std::string_view number) {
    if (number.find('.') == std::string_view::npos || number.find_first_of("eE") != std::string_view::npos) {
        return number;
    }
    number = number.substr(0, number.find_last_not_of('0') + 1);
    return number.ends_with('.') ? number.substr(0, number.size() - 1) : number;
}

// Writes 1.5e3 as 1500, and 1e-2 as 0.01. One that no field could tell from zero or infinity stays as it is.
std::string without_exponent(std::string_view number) {
    constexpr int largest_exponent = 400;
    const std::size_t mark = number.find_first_of("eE");
    std::string_view written = number.substr(mark + 1);
    if (written.starts_with('+')) written.remove_prefix(1);
    int exponent = largest_exponent + 1;
    std::from_chars(written.data(), written.data() + written.size(), exponent);
    if (exponent > largest_exponent || exponent < -largest_exponent) return std::string(number);

    const std::size_t sign = number.starts_with('-') ? 1 : 0;
    std::string digits(number.substr(sign, mark - sign));
    const auto point = static_cast<std::ptrdiff_t>(std::min(digits.find('.'), digits.size())) + exponent;
    std::erase(digits, '.');
    const std::ptrdiff_t zeros_before = std::max<std::ptrdiff_t>(1 - point, 0);
    const auto whole_digits = static_cast<std::size_t>(point + zeros_before);
    digits.insert(0, static_cast<std::size_t>(zeros_before), '0');
    digits.resize(std::max(digits.size(), whole_digits), '0');
    digits.insert(whole_digits, 1, '.');
    digits.erase(0, std::min(digits.find_first_not_of('0'), whole_digits - 1));
    return std::string(number.substr(0, sign)).append(without_idle_zeros(digits));
}

bool is_large(std::string_view number) {
    constexpr std::size_t fewest_digits = 8;
    return number.size() > fewest_digits && number.find('.') >= fewest_digits;
}

struct Spelling {
    bool is_normalized = true;
    bool has_changed = false;

    std::uint64_t hash(std::string_view number, std::uint64_t place) {
        number = without_idle_zeros(number);
        // The Java library marks a large float with either fraction, depending on its release.
        if (constexpr std::string_view mark = ".0000000001";
            is_normalized && is_large(number) && number.ends_with(mark)) {
            has_changed = true;
            return hash64(std::string(number.substr(0, number.size() - mark.size())) + ".5", place);
        }
        const bool has_exponent = number.find_first_of("eE") != std::string_view::npos;
        if (!is_normalized || !(has_exponent || number == "-0")) return hash64(number, place);
        has_changed = true;
        const std::string plain = has_exponent ? without_exponent(number) : std::string(number);
        return hash64(plain == "-0" ? "0" : plain, place);
    }
};

// `place` is a hash of the way to the value, so a sum over members ignores their order and nothing else.
std::uint64_t hash_value(JsonReader& reader, Spelling& spelling, std::uint64_t place) {
    const JsonKind kind = reader.peek();
    std::uint64_t sum = 0;
    switch (kind) {
        case JsonKind::object:
            reader.object([&](std::string_view key) { sum += hash_value(reader, spelling, hash64(key, place)); });
            return hash64("{}", place + sum);
        case JsonKind::array:
            reader.array([&] { sum = hash_value(reader, spelling, place + sum); });
            return hash64("[]", place + sum);
        case JsonKind::string:
            return hash64(reader.string(), ~place);
        case JsonKind::number:
            return spelling.hash(reader.number(), place);
        default:
            return hash64(reader.skip(), place);
    }
}

}  // namespace

JsonDigests digests_of_json(std::string_view message_name, std::string_view json, std::string_view sender) try {
    Spelling spelling;
    const auto digest = [&] {
        JsonReader reader(json);
        if (reader.at_end()) reader = JsonReader("{}");
        return digest_from(hash_value(reader, spelling, hash64(message_name, hash64(sender))));
    };
    const InputDigest by_value = digest();
    spelling.is_normalized = false;
    return {by_value, spelling.has_changed ? digest() : by_value};
} catch (const schema::JsonError& error) {
    throw Refusal(error.what());
}

std::string unquoted_key(std::string_view header) {
    std::string key(header);
    if (header.size() >= 2 && header.starts_with('"') && header.ends_with('"')) {
        std::istringstream text(key);
        if (!(text >> std::quoted(key)) || text.peek() != EOF) key = header;
    }
    if (key.empty()) throw Refusal("Idempotency-Key: must not be empty");
    return key;
}

KeyId key_id(std::string_view key) {
    const XXH128_hash_t hash = XXH3_128bits(key.data(), key.size());
    return {wire::Fixed64{hash.low64}, wire::Fixed64{hash.high64}};
}

void name_by_key(std::string_view key, request::Input& input, InputNotes& notes) {
    if (key.empty()) throw Refusal("key: must not be empty");
    notes.key = key_id(key);
    input.producer = notes.key.low;
    input.seq = 0;
}

}  // namespace tandem::gateway
