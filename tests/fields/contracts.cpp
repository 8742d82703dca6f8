#include "contracts.hpp"

TANDEM_MODULE(types) {
    types.process<contracts::Contract, contracts::Sign>("contract");
}
