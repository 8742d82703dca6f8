#include "script/items.hpp"

#include "script/values.hpp"

namespace tandem::script {
namespace {

enum class Tag : std::uint8_t { nothing, is_null, no, yes, integer, number, text, bigint, object, new_name, name, gap };

constexpr std::string_view base64 = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";

}  // namespace

void ItemWriter::text(std::string_view text) {
    engine_.burn(text.size() / sizeof(Value));
    written_.add(text.size());
    number(text.size());
    detail::put_bytes(out_, text.data(), text.size());
}

void ItemWriter::item(Value value) {
    const auto begin = [&](Tag tag) { number(static_cast<std::uint8_t>(tag)); };
    const auto spell = [&](Tag tag, Value spelled) {
        begin(tag);
        engine_.with_text(spelled, [&](std::string_view its) { text(its); });
    };
    const auto payload = static_cast<std::uint32_t>(value);
    engine_.burn(2);
    if (value == undefined || value == null) return begin(value == null ? Tag::is_null : Tag::nothing);
    has_holes_ |= value == hole;
    if (value == hole) return begin(Tag::gap);
    if (has_tag(value, engine_tag_bool)) return begin(payload != 0 ? Tag::yes : Tag::no);
    if (has_tag(value, engine_tag_int)) {
        begin(Tag::integer);
        return number(detail::zigzag(static_cast<std::int32_t>(payload)));
    }
    if (is_object(value)) {
        begin(Tag::object);
        return number(number_of_(value));
    }
    if (has_tag(value, engine_tag_name)) {
        const auto [known, is_new] = names_.try_emplace(value, names_.size());
        if (is_new) return spell(Tag::new_name, engine_(tandem_engine_string_of_name, payload));
        begin(Tag::name);
        return number(known->second);
    }
    const std::uint32_t kind = engine_.kind_of(value);
    if (kind == engine_other) throw Trap("a symbol cannot be kept from one event to the next");
    if (kind != engine_number) return spell(kind == engine_string ? Tag::text : Tag::bigint, value);
    begin(Tag::number);
    detail::put(out_, engine_.number_of(value));
}

void ItemWriter::items(std::span<const Value> values) {
    number(values.size());
    for (const Value value : values) item(value);
}

void ItemWriter::edit(const Edit& edit) {
    number(edit.traits);
    number(edit.runs.size());
    for (const auto& [from, count] : edit.runs) {
        number(from ? *from + 1 : 0);
        number(count);
    }
    items(edit.removed);
    items(edit.added);
    text(edit.bytes);
    if (!edit.bytes.empty()) number(edit.offset);
}

std::uint64_t ItemReader::number() {
    const std::uint64_t number = in_.varint();
    if (!in_.ok()) throw Malformed();
    return number;
}

std::string_view ItemReader::text() {
    const std::string_view text = in_.take(number());
    if (!in_.ok()) throw Malformed();
    return text;
}

Value ItemReader::object() {
    const std::uint64_t place = number();
    if (place >= objects_.size()) throw Malformed();
    return objects_[place];
}

Value ItemReader::item() {
    engine_.burn(2);
    switch (const auto tag = static_cast<Tag>(number())) {
        case Tag::nothing:
            return undefined;
        case Tag::is_null:
            return null;
        case Tag::gap:
            return hole;
        case Tag::no:
        case Tag::yes:
            return tagged(engine_tag_bool, tag == Tag::yes ? 1 : 0);
        case Tag::integer:
            return tagged(engine_tag_int, static_cast<std::uint32_t>(detail::unzigzag(number())));
        case Tag::number: {
            double number = 0;
            in_.copy_to(&number, sizeof number);
            return engine_.number(number);
        }
        case Tag::text:
            return engine_.string(text());
        case Tag::bigint:
            return engine_.call(to_bigint_, undefined, engine_.string(text()));
        case Tag::object:
            return object();
        case Tag::new_name:
            return names_.emplace_back(tagged(engine_tag_name, engine_.name(text())));
        case Tag::name:
            if (const std::uint64_t place = number(); place < names_.size()) return names_[place];
    }
    throw Malformed();
}

std::vector<Value> ItemReader::items() {
    std::vector<Value> values(in_.count(1));
    for (Value& value : values) value = item();
    return values;
}

Edit ItemReader::edit() {
    Edit edit{.traits = static_cast<std::uint32_t>(number())};
    edit.runs.resize(in_.count(2));
    for (auto& [from, count] : edit.runs) {
        if (const std::uint64_t place = number(); place != 0) from = place - 1;
        count = number();
    }
    edit.removed = items();
    edit.added = items();
    edit.bytes = text();
    if (!edit.bytes.empty()) edit.offset = number();
    return edit;
}

std::vector<std::string_view> ItemSkimmer::keys_in_items() {
    std::vector<std::string_view> keys;
    for (std::size_t left = in_.count(1); left > 0 && in_.ok(); --left) {
        const auto tag = static_cast<Tag>(number());
        if (tag == Tag::integer || tag == Tag::object) number();
        if (tag == Tag::number) in_.take(sizeof(double));
        if (tag == Tag::text || tag == Tag::bigint) text();
        if (tag == Tag::new_name) keys.push_back(names_.emplace_back(text()));
        if (tag == Tag::name) keys.push_back(names_.at(number()));
    }
    if (!in_.ok()) throw Malformed();
    return keys;
}

std::string to_letters(std::string_view bytes) {
    std::string letters;
    std::uint32_t bits = 0;
    unsigned count = 0;
    for (const char byte : bytes) {
        bits = bits << 8U | static_cast<std::uint8_t>(byte);
        for (count += 8; count >= 6;) letters += base64[(bits >> (count -= 6)) % base64.size()];
    }
    if (count > 0) letters += base64[(bits << (6 - count)) % base64.size()];
    return letters;
}

std::string from_letters(std::string_view letters) {
    static constexpr auto digits = [] {
        std::array<std::uint8_t, UINT8_MAX + 1> all{};
        for (std::size_t digit = 0; digit < base64.size(); ++digit) all[base64[digit]] = digit;
        return all;
    }();
    std::string bytes;
    std::uint32_t bits = 0;
    unsigned count = 0;
    for (const char letter : letters) {
        bits = bits << 6U | digits[static_cast<std::uint8_t>(letter)];
        count += 6;
        if (count >= 8) bytes += static_cast<char>(bits >> (count -= 8));
    }
    return bytes;
}

}  // namespace tandem::script
