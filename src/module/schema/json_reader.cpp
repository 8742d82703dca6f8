#include "module/schema/json_reader.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "module/schema/utf8.hpp"

namespace tandem::schema {
namespace {

constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";

bool is_digit(char letter) {
    return letter >= '0' && letter <= '9';
}

bool is_space(char letter) {
    return letter == ' ' || letter == '\n' || letter == '\r' || letter == '\t';
}

}  // namespace

std::string_view describe(JsonKind kind) {
    constexpr std::array names{"null", "a boolean", "a number", "a string", "an array", "an object"};
    return names.at(static_cast<std::size_t>(kind));
}

JsonReader::JsonReader(std::string_view text, std::size_t max_depth) : text_(text), max_depth_(max_depth) {
    if (text.starts_with(byte_order_mark)) at_ = byte_order_mark.size();
}

bool JsonReader::at_end() {
    while (at_ < text_.size() && is_space(text_[at_])) ++at_;
    return at_ == text_.size();
}

void JsonReader::expect_end() {
    if (!at_end()) expected("nothing more");
}

JsonKind JsonReader::peek() {
    const char first = next();
    if (first == '"') return JsonKind::string;
    if (first == '-' || is_digit(first)) return JsonKind::number;
    if (first == '{') return JsonKind::object;
    if (first == '[') return JsonKind::array;
    if (first == 't' || first == 'f') return JsonKind::boolean;
    if (first != 'n') expected("a value");
    return JsonKind::null;
}

void JsonReader::null() {
    word("null");
}

bool JsonReader::boolean() {
    const bool value = next() == 't';
    word(value ? "true" : "false");
    return value;
}

std::string_view JsonReader::number() {
    next();
    const std::size_t start = at_;
    take('-');
    if (!take('0')) {
        digits();
    } else if (at_ < text_.size() && is_digit(text_[at_])) {
        fail("a number may not have a leading zero");
    }
    if (take('.')) digits();
    if (take('e') || take('E')) {
        if (!take('+')) take('-');
        digits();
    }
    return text_.substr(start, at_ - start);
}

std::string_view JsonReader::string() {
    if (next() != '"') expected("a string in double quotes");
    std::size_t start = ++at_;
    plain_characters();
    if (take('"')) return text_.substr(start, at_ - start - 1);
    for (unescaped_.clear();; plain_characters()) {
        unescaped_ += text_.substr(start, at_ - start);
        if (take('"')) return unescaped_;
        unescape();
        start = at_;
    }
}

std::string_view JsonReader::skip() {
    const JsonKind kind = peek();
    const std::size_t start = at_;
    if (kind == JsonKind::object) object([this](std::string_view) { skip(); });
    if (kind == JsonKind::array) array([this] { skip(); });
    if (kind == JsonKind::string) string();
    if (kind == JsonKind::number) number();
    if (kind == JsonKind::boolean) boolean();
    if (kind == JsonKind::null) null();
    return text_.substr(start, at_ - start);
}

void JsonReader::pass_over() {
    std::size_t depth = 0;
    do {
        const char first = next();
        const bool ends_value = first == ']' || first == '}' || first == ',' || first == ':';
        if (at_ == text_.size() || (depth == 0 && ends_value)) expected("a value");
        if (first == '"') {
            pass_over_string();
        } else if (first == '[' || first == '{' || ends_value) {
            ++at_;
            if (first == '[' || first == '{') ++depth;
            if (first == ']' || first == '}') --depth;
        } else {
            at_ = std::min(text_.find_first_of("\"[]{},: \n\r\t", at_), text_.size());
        }
    } while (depth != 0);
}

void JsonReader::pass_over_string() {
    for (++at_; at_ < text_.size(); ++at_) {
        if (take('"')) return;
        take('\\');
    }
    at_ = text_.size();
    expected("a closing quote");
}

std::optional<std::string_view> JsonReader::key_if_text() {
    if (next() != '"') return key();
    const std::size_t start = at_;
    try {
        return key();
    } catch (const JsonError&) {
        at_ = start;
    }
    pass_over_string();
    next();
    if (!take(':')) expected("':'");
    return std::nullopt;
}

bool JsonReader::open(char opening, char closing) {
    if (next() != opening) expected(opening == '{' ? "an object" : "an array");
    if (depth_ == max_depth_) fail(fmt::format("nested more than {} deep", max_depth_));
    ++at_;
    next();
    if (take(closing)) return false;
    ++depth_;
    return true;
}

bool JsonReader::more(char closing) {
    next();
    if (take(',')) return true;
    if (!take(closing)) expected(fmt::format("',' or '{}'", closing));
    --depth_;
    return false;
}

std::string_view JsonReader::key() {
    const std::string_view name = string();
    next();
    if (!take(':')) expected("':'");
    return name;
}

// Passes white space. Returns the next byte, or zero at the end.
char JsonReader::next() {
    return at_end() ? '\0' : text_[at_];
}

bool JsonReader::take(char wanted) {
    const bool found = at_ < text_.size() && text_[at_] == wanted;
    at_ += found ? 1 : 0;
    return found;
}

void JsonReader::word(std::string_view wanted) {
    next();
    if (!text_.substr(at_).starts_with(wanted)) expected(wanted);
    at_ += wanted.size();
}

void JsonReader::digits() {
    const std::size_t start = at_;
    while (at_ < text_.size() && is_digit(text_[at_])) ++at_;
    if (at_ == start) expected("a digit");
}

// Stops at a quote or a backslash.
void JsonReader::plain_characters() {
    while ((at_ += plain_ascii_size(text_.substr(at_))) < text_.size()) {
        const auto byte = static_cast<unsigned char>(text_[at_]);
        if (byte == '"' || byte == '\\') return;
        if (byte < 0x20) fail("a control character in a string must be escaped");
        const std::size_t size = utf8_character_size(text_.substr(at_));
        if (size == 0) fail("the text is not UTF-8");
        at_ += size;
    }
    expected("a closing quote");
}

void JsonReader::unescape() {
    constexpr std::string_view written = "\"\\/bfnrt";
    constexpr std::string_view meant = "\"\\/\b\f\n\r\t";
    ++at_;
    if (take('u')) return append_utf8(escaped_code_point(), unescaped_);
    const std::size_t place = at_ < text_.size() ? written.find(text_[at_]) : std::string_view::npos;
    if (place == std::string_view::npos) expected("an escape such as \\n");
    unescaped_ += meant[place];
    ++at_;
}

char32_t JsonReader::escaped_code_point() {
    const char32_t high = hex_digits();
    if (high < 0xD800 || high > 0xDFFF) return high;
    const char32_t low = high < 0xDC00 && take('\\') && take('u') ? hex_digits() : 0;
    if (low < 0xDC00 || low > 0xDFFF) fail("half of a surrogate pair is not a character");
    return 0x10000 + ((high - 0xD800) << 10U) + (low - 0xDC00);
}

char32_t JsonReader::hex_digits() {
    const std::string_view four = text_.substr(at_, 4);
    std::uint16_t value = 0;
    if (std::from_chars(four.begin(), four.end(), value, 16).ptr - four.begin() != 4) expected("four hex digits");
    at_ += 4;
    return value;
}

void JsonReader::fail(std::string_view cause) const {
    throw JsonError(fmt::format("invalid JSON at byte {}: {}", at_ + 1, cause));
}

void JsonReader::expected(std::string_view what) const {
    if (at_ == text_.size()) fail(fmt::format("expected {}, but the text ends", what));
    const auto byte = static_cast<unsigned char>(text_[at_]);
    if (byte >= 0x20 && byte < 0x7F) fail(fmt::format("expected {}, found '{}'", what, text_[at_]));
    fail(fmt::format("expected {}, found the byte 0x{:02X} (JSON must be UTF-8)", what, byte));
}

}  // namespace tandem::schema
