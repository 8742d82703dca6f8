#include "base/version.hpp"

namespace tandem {

std::string_view program_version() {
    return TANDEM_VERSION;
}

}  // namespace tandem
