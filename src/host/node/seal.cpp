#include "host/node/seal.hpp"

#include <cxxabi.h>
#include <fcntl.h>
#include <link.h>
#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <map>
#include <utility>

#include "base/check.hpp"
#include "base/page.hpp"
#include "host/node/module_heap.hpp"
#include "host/node/next_definition.hpp"
#include "module/elf_file.hpp"

namespace tandem {
namespace {

constexpr int writable = PROT_READ | PROT_WRITE;

void protect(std::span<const Pages> ranges, int access) {
    for (const Pages pages : ranges) TANDEM_CHECK(::mprotect(pages.data(), pages.size(), access) == 0);
}

Pages pages_around(const char* start, std::size_t size) {
    const auto address = std::bit_cast<std::uintptr_t>(start);
    return {std::bit_cast<char*>(address - address % page_bytes), std::bit_cast<char*>(whole_pages(address + size))};
}

// A shared table is sealed as a module that has nothing but a heap.
struct SealedModule {
    ModuleHeap heap;
    const void* base = nullptr;
    std::vector<Pages> variables;
    std::multimap<const void*, Pages> statics;  // The bytes of each, by its guard.
    char* gamma_sign = nullptr;   // Where lgamma leaves a second result. It is put back, and counts as no change.
    int statics_in_progress = 0;  // One's initialiser may reach another.
    SealedModule* next = nullptr;

    void seal(int access = PROT_READ) const {
        protect(variables, access);
        protect(heap.chunks(), access);
    }
};

struct OpenPage {
    Pages page;
    const void* instruction = nullptr;
    std::array<char, page_bytes> original{};
};

constinit SealedModule* first_module = nullptr;
constinit SealedModule* table_in_progress = nullptr;
constinit std::array<OpenPage, 256> page_copies{};
constinit std::size_t open_count = 0;

std::span<OpenPage> open_pages() {
    return std::span(page_copies).first(open_count);
}

SealedModule* module_of(const void* address) {
    SealedModule* module = first_module;
    while (module != nullptr && !holds(module->variables, address) && !holds(module->heap.chunks(), address)) {
        module = module->next;
    }
    return module;
}

std::vector<Pages> variables_of(void* handle) {
    const Elf64_Phdr* segments = nullptr;
    const int count = ::dlinfo(handle, RTLD_DI_PHDR, &segments);
    TANDEM_CHECK(count > 0);
    std::vector<Pages> variables;
    for (const Elf64_Phdr& segment : std::span(segments, count)) {
        if (segment.p_type != PT_LOAD || (segment.p_flags & PF_W) == 0) continue;
        variables.push_back(pages_around(base_of(handle) + segment.p_vaddr, segment.p_memsz));
    }
    return variables;
}

char* gamma_sign_of(void* handle, const std::vector<ElfSymbol>& symbols) {
    for (const ElfSymbol& symbol : symbols) {
        if (symbol.name == "__signgam" && symbol.defined) return base_of(handle) + symbol.address;
    }
    return nullptr;
}

// The static _Zx has the guard _ZGVx, and the temporaries that it keeps alive are _ZGRx_, _ZGRx0_ and so on. A linker
// may add a suffix after a dot.
std::multimap<const void*, Pages> statics_of(void* handle, const std::vector<ElfSymbol>& symbols) {
    std::multimap<std::string, Pages> variables;
    for (const ElfSymbol& symbol : symbols) {
        if (!symbol.is_writable_data) continue;
        variables.emplace(symbol.name.substr(0, symbol.name.find('.')),
                          Pages(base_of(handle) + symbol.address, symbol.size));
    }
    std::multimap<const void*, Pages> statics;
    for (const auto& [guard_name, guard] : variables) {
        if (!guard_name.starts_with("_ZGV")) continue;
        const std::string name = guard_name.substr(sizeof "_ZGV" - 1);
        statics.emplace(guard.data(), guard);
        for (const std::string& start : {"_Z" + name, "_ZGR" + name}) {
            for (auto at = variables.lower_bound(start); at != variables.end() && at->first.starts_with(start); ++at) {
                statics.emplace(guard.data(), at->second);
            }
        }
    }
    return statics;
}

// Called before some writes and again after, this carries just those into the copy, so that they count as no change.
void toggle_original(OpenPage& open) {
    std::ranges::transform(open.original, open.page, open.original.begin(), std::bit_xor<char>());
}

void for_each_part(const SealedModule& module, const void* guard, const auto& visit) {
    const auto [first, last] = module.statics.equal_range(guard);
    for (auto part = first; part != last; ++part) visit(part->second);
}

// The pages that these bytes have to themselves.
Pages pages_within(Pages bytes) {
    const auto start = std::bit_cast<std::uintptr_t>(bytes.data());
    const std::size_t before = whole_pages(start) - start;
    return before > bytes.size() ? Pages() : bytes.subspan(before, (bytes.size() - before) / page_bytes * page_bytes);
}

// What has been written to these bytes counts as no change.
void accept_writes(Pages bytes) {
    for (OpenPage& open : open_pages()) {
        char* const first = std::max(bytes.data(), open.page.data());
        char* const last = std::min(bytes.data() + bytes.size(), open.page.data() + page_bytes);
        if (first < last) std::copy(first, last, open.original.begin() + (first - open.page.data()));
    }
}

// A function's static is initialised on first use. The check admits only those that are the same whoever comes first.
// The initialiser may write to that static and to fresh memory. Its other writes are judged like a handler's.
void begin_static(const void* guard) {
    SealedModule* const module = module_of(guard);
    if (module == nullptr) return;
    // A large table would open too many pages.
    for_each_part(*module, guard, [](Pages part) { protect(std::array{pages_within(part)}, writable); });
    if (module->statics_in_progress++ == 0) module->heap.start_filling();
}

void end_static(const void* guard) {
    SealedModule* const module = module_of(guard);
    if (module == nullptr) return;
    for_each_part(*module, guard, accept_writes);
    if (--module->statics_in_progress != 0) return;
    ModuleHeap::fill_instead(table_in_progress == nullptr ? nullptr : &table_in_progress->heap);
    module->seal();
}

void unseal(SealedModule* module) {
    SealedModule** link = &first_module;
    while (*link != module) link = &(*link)->next;
    *link = module->next;
    module->seal(writable);
}

// What a library allocated for itself while the module or the table was loaded may still be in use.
void release(SealedModule* module) {
    if (module->heap.is_empty()) delete module;
}

void unload(SealedModule* module, void* handle) {
    unseal(module);  // For the destructors of its globals.
    ::dlclose(handle);
    release(module);
}

}  // namespace

Library open_sealed(const std::filesystem::path& file) {
    auto* const module = new SealedModule;  // Never deleted if loading throws, since the exception lies in its heap.
    void* handle = nullptr;
    module->heap.start_filling();
    try {
        handle = load_library(file);
    } catch (...) {
        ModuleHeap::stop_filling();
        throw;
    }
    ModuleHeap::stop_filling();
    module->base = base_of(handle);
    module->variables = variables_of(handle);
    const std::vector<ElfSymbol> symbols = ElfFile(os::File(file, O_RDONLY)).all_symbols();
    module->gamma_sign = gamma_sign_of(handle, symbols);
    module->statics = statics_of(handle, symbols);
    module->next = std::exchange(first_module, module);
    module->seal();
    return {handle, [module](void* loaded) { unload(module, loaded); }};
}

std::shared_ptr<const void> make_sealed(const std::function<std::shared_ptr<const void>()>& make) {
    const std::shared_ptr<SealedModule> table(new SealedModule, release);
    std::shared_ptr<const void> made;
    {
        const auto end_filling = [](SealedModule* /*table*/) {
            table_in_progress = nullptr;
            ModuleHeap::stop_filling();
        };
        const std::unique_ptr<SealedModule, decltype(end_filling)> even_after_a_throw(table.get(), end_filling);
        table_in_progress = table.get();
        table->heap.start_filling();
        made = make();
    }
    if (!made) return nullptr;
    table->next = std::exchange(first_module, table.get());
    table->seal();
    return {made.get(), [table, made](const void* /*object*/) mutable {
                unseal(table.get());
                made.reset();
            }};
}

bool is_sealed(const void* address) {
    return module_of(address) != nullptr;
}

bool is_module_code(const void* address) {
    Dl_info place{};
    if (::dladdr(address, &place) == 0) return false;
    const SealedModule* module = first_module;
    while (module != nullptr && module->base != place.dli_fbase) module = module->next;
    return module != nullptr;
}

bool is_initialising_static() {
    const SealedModule* module = first_module;
    while (module != nullptr && module->statics_in_progress == 0) module = module->next;
    return module != nullptr || table_in_progress != nullptr;
}

bool unseal_page(void* address, const void* instruction) {
    const Pages page = pages_around(static_cast<char*>(address), 1);
    if (std::ranges::none_of(open_pages(), [&](const OpenPage& open) { return holds(open.page, address); })) {
        if (open_count == page_copies.size()) return false;
        OpenPage& open = page_copies[open_count++];
        open.page = page;
        open.instruction = instruction;
        std::ranges::copy(page, open.original.begin());
    }
    protect({&page, 1}, writable);
    return true;
}

void fill_cache(const std::function<void()>& fill) {
    const std::span open_before = open_pages();
    std::ranges::for_each(open_before, toggle_original);
    fill();
    std::ranges::for_each(open_before, toggle_original);
    for (OpenPage& open : open_pages().subspan(open_before.size())) std::ranges::copy(open.page, open.original.begin());
}

const void* reseal_pages() {
    const void* culprit = nullptr;
    for (OpenPage& open : open_pages()) {
        protect({&open.page, 1}, writable);  // The end of a static's initialiser may have sealed it since.
        if (char* const sign = module_of(open.page.data())->gamma_sign; holds(open.page, sign)) {
            std::memcpy(sign, &open.original[sign - open.page.data()], sizeof(int));
        }
        if (!std::ranges::equal(open.page, open.original)) {
            if (culprit == nullptr) culprit = open.instruction;
            std::ranges::copy(open.original, open.page.begin());
        }
        protect({&open.page, 1}, PROT_READ);
    }
    open_count = 0;
    return culprit;
}

}  // namespace tandem

// The compiler calls these around the initialiser of a function's static.
// NOLINTBEGIN(readability-identifier-naming)
namespace __cxxabiv1 {

extern "C" int __cxa_guard_acquire(__guard* guard) {
    tandem::begin_static(guard);
    const int must_initialise = tandem::next_definition<__cxa_guard_acquire>("__cxa_guard_acquire")(guard);
    if (must_initialise == 0) tandem::end_static(guard);
    return must_initialise;
}

extern "C" void __cxa_guard_release(__guard* guard) noexcept {
    tandem::next_definition<__cxa_guard_release>("__cxa_guard_release")(guard);
    tandem::end_static(guard);
}

extern "C" void __cxa_guard_abort(__guard* guard) noexcept {
    tandem::next_definition<__cxa_guard_abort>("__cxa_guard_abort")(guard);
    tandem::end_static(guard);
}

}  // namespace __cxxabiv1
// NOLINTEND(readability-identifier-naming)
