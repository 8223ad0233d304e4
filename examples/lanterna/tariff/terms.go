package tariff

import "example.com/rulebook/sdk"

// TermsKey is the key of a record that is no account. It holds a hash of the settings by which the gateways price, whatever their callers' names.
// It is too long for an account's name, so no version lets any other call reach it.
const TermsKey = "the terms of the Diameter gateways"

// terms answers balance for that key. It always declines, as earlier rules do, or the rehearsal of a return to those would block it.
func (b *book[R]) terms(view sdk.View[R]) (Balance, error) {
	record, found := view.Get(TermsKey)
	if !found {
		return Balance{}, errUnknownAccount
	}
	return Balance{b.accountOf(record).OpenedAt}, errStoredTerms
}

// setTerms answers credit_control for it.
func (b *book[R]) setTerms(tx sdk.Tx[R], r *CreditRequest) error {
	record, found := tx.Get(TermsKey)
	stored := &b.accountOf(record).OpenedAt
	switch {
	case r.Kind != "terms" && r.Kind != "new_terms":
		return errBadAccount
	case r.Kind == "terms" && found && *stored != int64(r.Session):
		return errOtherTerms
	}
	*stored = int64(r.Session)
	tx.Put(TermsKey, record)
	return nil
}
