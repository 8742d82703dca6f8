#include "estate.hpp"

TANDEM_MODULE(types) {
    estate::define<estate::v1::Purse>(types);
}
