#include "module/instructions.hpp"

#include <Zydis/Zydis.h>

namespace tandem {
namespace {

std::string_view objection_to(ZydisMnemonic mnemonic) {
    switch (mnemonic) {
        case ZYDIS_MNEMONIC_RDTSC:
        case ZYDIS_MNEMONIC_RDTSCP:
        case ZYDIS_MNEMONIC_RDPMC:
            return "reads the clock. Use ctx.now()";
        case ZYDIS_MNEMONIC_RDRAND:
        case ZYDIS_MNEMONIC_RDSEED:
            return "draws from a source that the copies do not share. Use ctx.random()";
        case ZYDIS_MNEMONIC_SYSCALL:
        case ZYDIS_MNEMONIC_SYSENTER:
        case ZYDIS_MNEMONIC_INT:
            return "calls the kernel. Use ctx.emit(), and let a client do the rest";
        case ZYDIS_MNEMONIC_CPUID:
        case ZYDIS_MNEMONIC_RDPID:
        case ZYDIS_MNEMONIC_XGETBV:
            return "differs from box to box. Send the value in a message";
        case ZYDIS_MNEMONIC_LDMXCSR:
        case ZYDIS_MNEMONIC_VLDMXCSR:
        case ZYDIS_MNEMONIC_RCPSS:
        case ZYDIS_MNEMONIC_RCPPS:
        case ZYDIS_MNEMONIC_VRCPSS:
        case ZYDIS_MNEMONIC_VRCPPS:
        case ZYDIS_MNEMONIC_RSQRTSS:
        case ZYDIS_MNEMONIC_RSQRTPS:
        case ZYDIS_MNEMONIC_VRSQRTSS:
        case ZYDIS_MNEMONIC_VRSQRTPS:
            return "makes floating point inexact in ways that copies may not share. Build without -ffast-math";
        default:
            return {};
    }
}

}  // namespace

// Compilers put no data among x86-64 code, so decoding from the start finds each instruction and nothing else.
std::vector<ForbiddenInstruction> find_forbidden_instructions(const ElfCode& code) {
    ZydisDecoder decoder{};
    ZydisDecoderInit(&decoder, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
    ZydisDecoderEnableMode(&decoder, ZYDIS_DECODER_MODE_MINIMAL, ZYAN_TRUE);
    std::vector<ForbiddenInstruction> found;
    for (std::size_t at = 0; at < code.bytes.size();) {
        ZydisDecodedInstruction instruction{};
        const std::string_view rest = code.bytes.substr(at);
        if (ZYAN_FAILED(ZydisDecoderDecodeInstruction(&decoder, nullptr, rest.data(), rest.size(), &instruction))) {
            ++at;
            continue;
        }
        if (const std::string_view advice = objection_to(instruction.mnemonic); !advice.empty()) {
            found.push_back({code.address + at, ZydisMnemonicGetString(instruction.mnemonic), advice});
        }
        at += instruction.length;
    }
    return found;
}

}  // namespace tandem
