#include "payers.hpp"

TANDEM_MODULE(types) {
    payers::define(types);
}
