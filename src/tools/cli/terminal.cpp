#include "tools/cli/terminal.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <boost/json.hpp>
#include <boost/locale/utf.hpp>
#include <cstdio>
#include <sstream>

#include "base/os/standard_output.hpp"

namespace tandem::cli {
namespace {

namespace json = boost::json;
namespace utf = boost::locale::utf;

constexpr utf::code_point replacement_character = 0xFFFD;

bool is_control(utf::code_point c) {
    const auto within = [c](utf::code_point first, utf::code_point last) { return c >= first && c <= last; };
    return c < ' ' || within(0x7F, 0x9F) || within(0x2028, 0x202E) || within(0x2066, 0x2069);
}

bool starts_character(char byte) {
    return utf::utf_traits<char>::is_lead(byte);
}

std::size_t width_of(std::string_view text) {
    return static_cast<std::size_t>(std::ranges::count_if(text, starts_character));
}

// Stops early once `out` is longer than anyone will see.
void describe(const json::value& value, std::size_t most_bytes, std::string& out) {
    const auto describe_all = [&](const auto& items, std::string_view brackets, auto describe_one) {
        out += brackets.front();
        for (auto item = items.begin(); item != items.end() && out.size() <= most_bytes; ++item) {
            if (item != items.begin()) out += ", ";
            describe_one(*item);
        }
        out += brackets.back();
    };
    if (value.is_array()) {
        describe_all(value.get_array(), "[]", [&](const json::value& item) { describe(item, most_bytes, out); });
    } else if (value.is_object()) {
        describe_all(value.get_object(), "{}", [&](const json::key_value_pair& field) {
            out.append(field.key()).append(": ");
            describe(field.value(), most_bytes, out);
        });
    } else {
        out += value.is_double() ? fmt::format("{:.15g}", value.get_double()) : json::serialize(value);
    }
}

}  // namespace

std::string printable(std::string_view text) {
    std::string out;
    for (const char* next = text.begin(); next != text.end();) {
        const char* start = next;
        const utf::code_point c = utf::utf_traits<char>::decode(next, text.end());
        if (c == utf::illegal || c == utf::incomplete) {
            out += fmt::format("\\u{:04x}", replacement_character);
            next = start + 1;
        } else if (is_control(c)) {
            out += fmt::format("\\u{:04x}", c);
        } else {
            out.append(start, next);
        }
    }
    return out;
}

void say_line(std::string_view line) {
    const std::string text = printable(line) + '\n';
    std::ignore = std::fwrite(text.data(), 1, text.size(), stdout);
    os::flush_standard_output();
}

void say_json(std::string_view text) {
    say_line(text.substr(0, text.find_last_not_of("\r\n") + 1));
}

void say_json(const json::object& document) {
    say_line(json::serialize(document));
}

void clear_screen() {
    fmt::print("\x1b[H\x1b[2J");
}

void complain(std::string_view problem) {
    std::istringstream lines{std::string(problem)};
    std::string_view lead = "tandem: ";
    for (std::string line; std::getline(lines, line); lead = "  ") fmt::print(stderr, "{}{}\n", lead, printable(line));
}

std::string brief(const json::value& value, std::size_t most_bytes) {
    std::string out;
    if (value.is_string()) {
        out = value.get_string();
    } else {
        describe(value, most_bytes, out);
    }
    if (out.size() <= most_bytes) return out;
    while (most_bytes > 0 && !starts_character(out[most_bytes])) --most_bytes;
    return out.substr(0, most_bytes) + "...";
}

std::string grouped(std::uint64_t number) {
    return fmt::format("{}", fmt::group_digits(number));
}

std::string count_of(std::uint64_t count, std::string_view one, std::string_view many) {
    return fmt::format("{} {}", grouped(count), count == 1 ? one : many);
}

DataOutput::DataOutput() : is_terminal_(::isatty(STDOUT_FILENO) == 1) {}

void DataOutput::print(std::string_view line) const {
    is_terminal_ ? say_line(line) : fmt::print("{}\n", line);
}

void DataOutput::finish() {
    if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) throw std::runtime_error("the output cannot be written");
}

void Table::add(std::vector<std::string> row) {
    for (std::string& cell : row) cell = printable(cell);
    rows_.push_back(std::move(row));
}

void Table::print() const {
    constexpr std::size_t gutter = 2;
    std::vector<std::size_t> widths;
    for (const auto& row : rows_) {
        widths.resize(std::max(widths.size(), row.size()));
        for (std::size_t i = 0; i < row.size(); ++i) widths[i] = std::max(widths[i], width_of(row[i]));
    }
    for (const auto& row : rows_) {
        std::string line;
        for (std::size_t i = 0; i < row.size(); ++i)
            line.append(row[i]).append(widths[i] + gutter - width_of(row[i]), ' ');
        say_line(line.substr(0, line.find_last_not_of(' ') + 1));
    }
}

}  // namespace tandem::cli
