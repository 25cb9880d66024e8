# The page's Travel tab and alerts showed other things than they said

Fixed. Misleading displays.

**Found by** an independent test of the page in a browser.

**How it showed, and the fixes.**

| fault | fix |
|---|---|
| With both mergers paused, a bottleneck's alert stayed red. It ends only once traffic is seen to move, and the page showed only the most pressing state. | It says "No data", or at how many places there is none. |
| An alert with a selector did not say since when it fired. | It does, while all its places are listed. |
| A search that was left in Live filtered Travel's map. | Travel ignores it. |
| Choosing buses left the travel time that of all traffic. | A note says whose the figures are. |
| Past queues had the colour of a jam, their ranks looked like stations, and the time that ranks them was not shown. | They are purple, ranks are square, and each row has the time. |
| The periods were lost on a reload. | They are in the address. |
| A segment's name was refused as a route's end. | It stands for the segment. |
| For a minute after a put, a new street "did not exist" for a travel time. | It has `no_data`. |
| In a low window, alerts left no room for the search's results, and the demo's box covered the legend. | The column scrolls, and the box moves aside. |

**Tests.** `TestAlertsSayWhereTheyHaveNoDataAndLeaveRoomForTheList` and `TestATrafficEngineerCanUseThePage` in cmd/gridline, and `TestASegmentsNameIsAnEnd` in internal/roads/travel. The demo's box has none. The test also saw a street's figures cut off on a phone, which did not show again for a drawn place at 390 pixels.
