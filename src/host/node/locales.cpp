// This program's own definitions of some functions of locales, which make those safe for modules to use.
#include <cerrno>
#include <clocale>
#include <string_view>

#include "host/node/next_definition.hpp"
#include "host/node/seal.hpp"

// Which locales are installed differs from box to box, so only those built into the C library are known, and
// std::locale("de_DE") throws on every box alike. This is the name by which libstdc++ calls newlocale.
// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" locale_t __newlocale(int categories, const char* name, locale_t base) noexcept {
    if (const std::string_view wanted = name; wanted != "C" && wanted != "POSIX" && wanted != "C.UTF-8") {
        errno = ENOENT;
        return nullptr;
    }
    return tandem::next_definition<__newlocale>("__newlocale")(categories, name, base);
}

// A locale fills these two caches on first use, even if it is a module's constant.
#define TANDEM_INSTALL_CACHE "_ZNSt6locale5_Impl16_M_install_cacheEPKNS_5facetEm"
#define TANDEM_WIDEN_INIT "_ZNKSt5ctypeIcE13_M_widen_initEv"

namespace tandem {

void install_cache(void* locale, const void* cache, std::size_t index) asm(TANDEM_INSTALL_CACHE);
void install_cache(void* locale, const void* cache, std::size_t index) {
    fill_cache([&] { next_definition<install_cache>(TANDEM_INSTALL_CACHE)(locale, cache, index); });
}

void widen_init(const void* facet) asm(TANDEM_WIDEN_INIT);
void widen_init(const void* facet) {
    fill_cache([&] { next_definition<widen_init>(TANDEM_WIDEN_INIT)(facet); });
}

}  // namespace tandem
