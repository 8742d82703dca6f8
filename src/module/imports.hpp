// Which outside symbols a module may use: only those known to give the same answer on every box.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace tandem {

// Empty if the mangled symbol is allowed; otherwise why not, and what to use instead.
std::optional<std::string_view> objection_to_import(const std::string& symbol);

}  // namespace tandem
