// All that commands print passes through here, so that no name or payload can control the operator's terminal.
#pragma once

#include <fmt/core.h>

#include <boost/json/fwd.hpp>
#include <string>
#include <string_view>
#include <vector>

namespace tandem::cli {

// Control characters, marks that reorder text, and bytes that are not UTF-8 become \uXXXX. JSON stays JSON.
std::string printable(std::string_view text);

// One line on standard output, flushed. Throws std::system_error if it cannot be written.
void say_line(std::string_view line);

template <typename... Args>
void say(fmt::format_string<Args...> format, Args&&... args) {
    say_line(fmt::format(format, std::forward<Args>(args)...));
}

void say_json(std::string_view text);
void say_json(const boost::json::object& document);

void clear_screen();

// On standard error. It may have several lines.
void complain(std::string_view problem);

// For people: text without quotes, short numbers, and nothing beyond `most_bytes`.
std::string brief(const boost::json::value& value, std::size_t most_bytes = 200);

// "1 box", "12,000 boxes".
std::string count_of(std::uint64_t count, std::string_view one, std::string_view many);
std::string grouped(std::uint64_t number);

// Many lines for another program. A file gets users' text as it is, and only a terminal needs it made harmless.
class DataOutput {
public:
    DataOutput();

    void print(std::string_view line) const;
    // Throws if any could not be written.
    static void finish();

private:
    bool is_terminal_;
};

class Table {
public:
    void add(std::vector<std::string> row);
    void print() const;

private:
    std::vector<std::vector<std::string>> rows_;
};

}  // namespace tandem::cli
