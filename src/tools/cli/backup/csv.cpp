#include "tools/cli/backup/csv.hpp"

#include <charconv>

namespace tandem::cli {
namespace {

// Such as an amount of money, which is saved as text. With an apostrophe, a spreadsheet would leave it out of a sum.
bool is_negative_number(std::string_view text) {
    if (!text.starts_with('-') || text.find_first_not_of("0123456789.eE+-") != std::string_view::npos) return false;
    double number = 0;
    return std::from_chars(text.begin(), text.end(), number).ptr == text.end();
}

}  // namespace

std::string text_cell(std::string_view text) {
    const std::size_t first = text.find_first_not_of(' ');
    const bool is_risky =
        first != std::string_view::npos && std::string_view("=+-@\t\r\n'").find(text[first]) != std::string_view::npos;
    std::string cell = is_risky && !is_negative_number(text) ? "\"'" : "\"";
    for (const char letter : text) cell.append(letter == '"' ? 2 : 1, letter);
    return cell + '"';
}

std::string read_cell(schema::JsonReader& reader) {
    const schema::JsonKind kind = reader.peek();
    if (kind == schema::JsonKind::string) return text_cell(reader.string());
    const std::string_view value = reader.skip();
    if (kind == schema::JsonKind::array || kind == schema::JsonKind::object) return text_cell(value);
    return kind == schema::JsonKind::null ? "" : std::string(value);
}

}  // namespace tandem::cli
