#include "estate.hpp"

TANDEM_MODULE(types) {
    estate::define<estate::v2::Purse>(types);
}
