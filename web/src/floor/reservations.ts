// The timing of the exchange of reservations between the clients of one store. It follows `Floor` in `tpir-client`.

export const EXCHANGE_INTERVAL_MS = 25;
export const MAX_EXPORT_AGE_MS = 5000;
