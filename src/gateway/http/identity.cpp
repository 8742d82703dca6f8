#include "gateway/http/identity.hpp"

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

// `place` is a hash of the way to the value, so a sum over members ignores their order and nothing else.
std::uint64_t hash_value(JsonReader& reader, std::uint64_t place) {
    const JsonKind kind = reader.peek();
    std::uint64_t sum = 0;
    switch (kind) {
        case JsonKind::object:
            reader.object([&](std::string_view key) { sum += hash_value(reader, hash64(key, place)); });
            return hash64("{}", place + sum);
        case JsonKind::array:
            reader.array([&] { sum = hash_value(reader, place + sum); });
            return hash64("[]", place + sum);
        case JsonKind::string:
            return hash64(reader.string(), ~place);
        case JsonKind::number:
            return hash64(without_idle_zeros(reader.number()), place);
        default:
            return hash64(reader.skip(), place);
    }
}

}  // namespace

InputDigest digest_of_json(std::string_view message_name, std::string_view json, std::string_view sender) try {
    JsonReader reader(json);
    if (reader.at_end()) reader = JsonReader("{}");
    return digest_from(hash_value(reader, hash64(message_name, hash64(sender))));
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

}  // namespace tandem::gateway
