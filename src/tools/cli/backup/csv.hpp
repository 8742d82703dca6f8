// Cells of CSV that a spreadsheet can open safely.
#pragma once

#include <string>

#include "module/schema/json_reader.hpp"

namespace tandem::cli {

// In quotes. A spreadsheet takes a cell that begins like a formula for one even so, unless an apostrophe comes first.
std::string text_cell(std::string_view text);
// From the reader's next value. An object or an array stays JSON, and null is empty.
std::string read_cell(schema::JsonReader& reader);

}  // namespace tandem::cli
