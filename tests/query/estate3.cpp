#include "estate.hpp"

TANDEM_MODULE(types) {
    estate::define<estate::v3::Purse>(types);
}
