#include "simulation/rare_report.hpp"

#include <fmt/core.h>

#include <fstream>

namespace tandem::sim {

void print_rare_paths(const std::filesystem::path& sources, std::map<std::string, std::uint64_t> taken) {
    constexpr std::string_view mark = "TANDEM_RARE(\"";
    for (const auto& file : std::filesystem::recursive_directory_iterator(sources)) {
        std::ifstream text(file.path());
        for (std::string line; file.is_regular_file() && std::getline(text, line);) {
            const std::size_t found = line.find(mark);
            if (found == std::string::npos) continue;
            const std::size_t start = found + mark.size();
            taken.try_emplace(line.substr(start, line.find('"', start) - start));
        }
    }
    for (const auto& [name, count] : taken) {
        if (count > 0) fmt::print("{:12}  {}\n", count, name);
    }
    for (const auto& [name, count] : taken) {
        if (count == 0) fmt::print("{:>12}  {}\n", "not reached", name);
    }
}

}  // namespace tandem::sim
