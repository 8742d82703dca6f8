#include "gateway/http/text.hpp"

#include <fmt/format.h>

#include <charconv>

#include "gateway/limits.hpp"
#include "gateway/refusal.hpp"
#include "module/schema/json.hpp"
#include "module/schema/utf8.hpp"

namespace tandem::gateway {

bool is_utf8(std::string_view text) {
    while (!text.empty()) {
        const std::size_t size = schema::utf8_character_size(text);
        if (size == 0) return false;
        text.remove_prefix(size);
    }
    return true;
}

std::string_view take_until(std::string_view& text, char separator) {
    const std::string_view taken = text.substr(0, text.find(separator));
    text.remove_prefix(std::min(taken.size() + 1, text.size()));
    return taken;
}

std::string json_string(std::string_view text) {
    Buffer out;
    schema::append_json_string(text, out);
    return std::string(out.view());
}

std::string excerpt(std::string_view text) {
    constexpr std::size_t longest = 80;
    return fmt::format("\"{}{}\"", text.substr(0, longest), text.size() > longest ? "..." : "");
}

std::uint64_t parse_count(std::string_view text, std::string_view what) {
    std::uint64_t count = 0;
    const auto [end, error] = std::from_chars(text.begin(), text.end(), count);
    if (error == std::errc{} && end == text.end()) return count;
    throw Refusal(fmt::format("{}: expected a whole number that is not negative, got {}", what, excerpt(text)));
}

std::string_view checked_type_of(std::string_view process) {
    const std::size_t slash = process.find('/');
    if (slash == std::string_view::npos || slash == 0 || slash + 1 == process.size()) {
        throw Refusal(fmt::format("a process is named type/key, such as meter/17, not {}", excerpt(process)));
    }
    if (const std::size_t size = process.size() - slash - 1; size > limits::key_bytes) {
        throw Refusal(fmt::format("a process's key may have {} bytes, and this has {}", limits::key_bytes, size));
    }
    if (slash > limits::key_bytes) throw Refusal(fmt::format("no process type is named {}", excerpt(process)));
    if (!is_utf8(process)) throw Refusal("a process's name must be UTF-8");
    return process.substr(0, slash);
}

}  // namespace tandem::gateway
