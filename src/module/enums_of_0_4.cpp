#include "module/enums_of_0_4.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/erase.hpp>

#include "module/elf_file.hpp"

namespace tandem {
namespace {

// As debug information has it.
std::string without_anonymous_namespaces(std::string name) {
    for (const char* anonymous : {"{anonymous}::", "(anonymous namespace)::"}) boost::erase_all(name, anonymous);
    return name;
}

bool contradicts(const ElfEnum& declared, const description::Enumerator& described, std::uint64_t mask) {
    const auto has_number = [&](const auto& one) {
        return ((one.second ^ static_cast<std::uint64_t>(described.number)) & mask) == 0;
    };
    const auto namesake = declared.enumerators.find(described.name);
    return namesake != declared.enumerators.end() ? !has_number(*namesake)
                                                  : std::ranges::any_of(declared.enumerators, has_number);
}

}  // namespace

schema::Problem check_enums_of_0_4(ByteView file_content, const schema::Schema& other) {
    for (const ElfEnum& declared : ElfFile(file_content).enums()) {
        for (const schema::Enum& described : other.enums()) {
            if (without_anonymous_namespaces(described.name) != declared.name) continue;
            const std::uint64_t mask = ~std::uint64_t{0} >> (64 - 8 * other.type(described.type).size);
            for (const auto& enumerator : described.enumerators) {
                if (!contradicts(declared, enumerator, mask)) continue;
                return fmt::format(
                    "{}::{} would change its meaning, because one of the two modules was built with Tandem 0.4.0, "
                    "which "
                    "knew enumerators only by number. Build that module's source again with this version, and deploy "
                    "it first",
                    described.name, enumerator.name);
            }
        }
    }
    return std::nullopt;
}

}  // namespace tandem
