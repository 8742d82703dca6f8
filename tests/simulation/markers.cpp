#include "simulation/markers.hpp"

#include <filesystem>
#include <fstream>

namespace tandem::sim {

std::set<std::string> names_marked(std::string_view opening, std::string_view folder) {
    const std::string mark = std::string(opening) + '"';
    std::set<std::string> names;
    for (const auto& file :
         std::filesystem::recursive_directory_iterator(std::filesystem::path(TANDEM_SOURCES) / folder)) {
        std::ifstream text(file.path());
        for (std::string line; file.is_regular_file() && std::getline(text, line);) {
            const std::size_t found = line.find(mark);
            if (found == std::string::npos) continue;
            const std::size_t start = found + mark.size();
            names.insert(line.substr(start, line.find('"', start) - start));
        }
    }
    return names;
}

}  // namespace tandem::sim
