// Finds machine instructions that reach the clock, randomness or the kernel with no import to show for it.
#pragma once

#include <vector>

#include "module/elf_file.hpp"

namespace tandem {

struct ForbiddenInstruction {
    std::uint64_t address = 0;
    std::string_view mnemonic;
    std::string_view advice;
};

std::vector<ForbiddenInstruction> find_forbidden_instructions(const ElfCode& code);

}  // namespace tandem
