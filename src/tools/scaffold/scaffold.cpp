#include "tools/scaffold/scaffold.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/replace.hpp>
#include <cctype>
#include <span>

#include "base/os/file.hpp"

namespace tandem {
namespace {

struct ProjectFile {
    std::string_view name;
    std::string_view text;
};

// CMake generates these lists from the folders project/ and typescript_project/.
constexpr std::array project_files{
#include "project_files.inc"
};
constexpr std::array typescript_project_files{
#include "typescript_project_files.inc"
};

std::string project_name(const std::filesystem::path& folder) {
    const std::filesystem::path full = (std::filesystem::absolute(folder) / "").lexically_normal();
    std::string name = full.parent_path().filename();
    const auto allowed = [](unsigned char letter) {
        return std::isalnum(letter) != 0 || letter == '_' || letter == '-';
    };
    if (name.empty() || !std::ranges::all_of(name, allowed)) {
        throw std::runtime_error(fmt::format("\"{}\" cannot name a project: use letters, digits, '_' and '-'", name));
    }
    return name;
}

}  // namespace

std::filesystem::path typescript_folder(const std::filesystem::path& installation) {
    std::filesystem::path folder = installation / "lib/tandem/typescript";
    if (exists(folder / "compiler.cjs")) return folder;
    throw std::runtime_error(
        "this Tandem was built without TypeScript. In its checkout, `make typescript` and `make install` add that");
}

void write_new_project(const std::filesystem::path& folder, const std::filesystem::path& installation,
                       Language language) {
    using Files = std::span<const ProjectFile>;
    if (language == Language::typescript) typescript_folder(installation);
    const std::string name = project_name(folder);
    if (exists(folder) && !(is_directory(folder) && is_empty(folder))) {
        throw std::runtime_error(
            fmt::format("{} exists and is not an empty folder; choose another name", folder.string()));
    }
    create_directories(folder);
    for (const ProjectFile& file : language == Language::cpp ? Files(project_files) : Files(typescript_project_files)) {
        std::string text(file.text);
        boost::replace_all(text, "@NAME@", name);
        boost::replace_all(text, "@PREFIX@", installation.string());
        os::replace_file(folder / file.name, text, 0644);
    }
}

}  // namespace tandem
