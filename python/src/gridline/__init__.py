"""The client of Gridline: standing percentile queries over live vehicle speeds, with guaranteed bounds.

    import gridline

    city = gridline.connect()
    city.add_query("old-town", (5.11, 52.08, 5.13, 52.10), quantiles=[0.5, 0.85], window_s=30)
    print(gridline.to_frame(city.watch("old-town", count=10)))
"""

from importlib.metadata import version

from .answers import Answer, Share, Unit, Value, to_frame
from .client import Client, Query, connect
from .errors import Conflict, GridlineError, Invalid, NoRoom, NotAllowed, NotFound, Refused, Unavailable
from .frames import FrameSubscription
from .intervals import Thinner
from .readings import Reading
from .sender import Outcome, Sender
from .subscription import Subscription

__version__ = version("gridline")

__all__ = [
    "Answer", "Client", "Conflict", "FrameSubscription", "GridlineError", "Invalid", "NoRoom", "NotAllowed", "NotFound", "Outcome", "Query",
    "Reading", "Refused", "Sender", "Share", "Subscription", "Thinner", "Unavailable", "Unit", "Value", "connect", "to_frame",
]
